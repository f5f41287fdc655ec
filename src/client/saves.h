// The files in which a run outlasts its attempt. They are in `.quorra-saves`, in the run's restart
// folder. Below, A is an attempt and R an MPI rank.
//
// - `A-values.R`: Each slab's parts, end to end, as a spill has them. Their offsets and checksums
//   are in the state.
// - `A-state-SERIAL.R`: A seal; `Head`, the rank and `Values`; and then `RunWriter::Saved`.
// - `A-CHECKPOINT.save`: A seal and `Head`. It gets this name when every rank has synced the other
//   two.
// - `began`, `trace`, `A-CHECKPOINT.next-SOURCE`, `fed-FIELD`: Notes of what earlier jobs sent: see
//   client/run_course.cpp and feed/beginning.py.
// - `refused`, `A.paused`: Nothing. They ask the launcher for a fresh folder, and for a
//   continuation.
//
// A seal is three 64-bit words: a checksum, the version, 1, and the first record's size. The
// checksum is XXH3 of the rest, seeded with that of the record, which is seeded with the version.
#pragma once

#include <deque>

#include "client/transport/kept_slab.h"
#include "study/directory/saves.h"

namespace quorra::client {

// A save is good only for an attempt that has all this in common with it.
struct SaveOwner {
  std::string timeline;
  RunId run = 0;
  std::string model;
  uint64_t layout = 0;  // a digest
  uint32_t ranks = 0;
  QUORRA_FIELDS(timeline, run, model, layout, ranks)
};

// One MPI rank's part in an attempt's saves. Every rank write()s, and when all have, the first
// commit()s. Until then the save does not exist, so ranks can never be resumed from different ones.
//
// An attempt writes only files that have its own number, and deletes none of a later attempt's. So
// one that was given up, and yet lives, cannot change what its successor saves.
//
// All calls block. They throw UserError for a save that is not this run's or not there, CorruptData
// for one that is damaged, and DiskError.
class Saves {
 public:
  static constexpr size_t kKept = 3;

  struct Head {
    SaveOwner owner;
    uint32_t attempt = 0;
    uint32_t serial = 0;  // among that attempt's saves
    Token token = 0;
    int64_t checkpoint = 0;
    QUORRA_FIELDS(owner, attempt, serial, token, checkpoint)
    study::SaveName name() const { return {attempt, checkpoint}; }
  };

  Saves(std::shared_ptr<Disk> disk, SaveOwner owner, uint32_t attempt, Token token, uint32_t rank)
      : disk_(std::move(disk)), next_{std::move(owner), attempt, 0, token}, rank_(rank) {}

  // `slabs` are those that have come since the last write() or read().
  void write(int64_t checkpoint, std::vector<KeptSlab> slabs, ByteView state);
  // Also deletes all but the last kKept saves that led here.
  void commit();

  // For the first rank. Without a `checkpoint`, it is the newest save, if there is any.
  std::optional<Head> find(std::optional<int64_t> checkpoint) const;
  // Returns this rank's state. Its slabs are then in slabs(), and are checked as they are copied.
  Bytes read(const Head& head);
  // For the first rank, once all have read. Later saves are of a course that the run has left.
  // Earlier ones count among the kKept.
  void drop_later();

  const std::vector<KeptSlab>& slabs() const { return values_.slabs; }
  // Of the last save that was written or read; or 0.
  int64_t checkpoint() const { return next_.checkpoint; }

 private:
  struct Values {
    std::vector<KeptSlab> slabs;
    std::vector<uint32_t> attempts;  // in whose file each is
    QUORRA_FIELDS(slabs, attempts)
  };

  std::vector<study::SaveName> names() const;  // ascending
  Head head_of(study::SaveName name) const;
  std::optional<Head> sound_head_of(study::SaveName name) const;

  const std::shared_ptr<Disk> disk_;
  Head next_;
  const uint32_t rank_;
  Values values_;
  std::shared_ptr<File> file_;  // this attempt's values
  std::deque<Head> kept_;
};

}  // namespace quorra::client
