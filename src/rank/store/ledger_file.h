#pragma once

#include <memory>
#include <string>
#include <vector>

#include "platform/env/disk.h"
#include "protocol/ledger/ledger.h"

namespace quorra::rank {

// A rank's own copy of the ledger, and the highest term that it has promised to follow. While the
// ledger is empty, it keeps the earlier promises too.
// Blocking, for one thread at a time. Throws DiskError.
class LedgerFile {
 public:
  struct Update {
    Term promised = 0;
    protocol::Excerpt excerpt;
    QUORRA_FIELDS(promised, excerpt)
  };

  // Merges all that is sound into `ledger`, and rewrites the file in one piece. What follows a torn
  // or damaged frame is lost, as on an old disk. A file that cannot be read is set aside, and is
  // used after all if it can be before the rank has been given any entries. Throws UserError if the
  // disk is someone else's.
  // If it cannot be rewritten, the old file stands. That is appended to if it is sound throughout,
  // and otherwise the rewriting is left to write().
  //
  // `room` is kept set aside at the file's end, so that the rank can vote on a full disk.
  LedgerFile(Disk& disk, uint64_t study_id, const RankName& rank, protocol::Ledger& ledger,
             uint64_t room = 0);

  // Throws that UserError too, and writes nothing.
  static void check_owner(Disk& disk, uint64_t study_id, const RankName& rank);
  // Merges a file's contents into `ledger` in the same way, and returns the promises in them.
  static std::vector<Term> read(ByteView contents, uint64_t study_id, const RankName& rank,
                                protocol::Ledger& ledger);
  static constexpr char kName[] = "marks";
  static constexpr char kAsideName[] = "marks.unreadable";

  const std::vector<Term>& recovered_promises() const { return recovered_promises_; }  // ascending
  Term recovered_promise() const {
    return recovered_promises_.empty() ? 0 : recovered_promises_.back();
  }
  // Appends and syncs. After DiskFull it may be called again, with all that has not been written.
  void write(const Update& update);
  // Renews the room that is set aside, if half is used and there is more.
  void keep_room();
  uint64_t bytes() const { return bytes_; }
  // Throws DiskError if the file has been removed, cut or replaced under the running rank, or if
  // one that was set aside can be read now, so that the rank should start again.
  void check_present() const;
  // Rereads it from the medium, and throws DiskError if it is damaged.
  void scrub() const;

 private:
  void rewrite(ByteView more);
  // Its two halves. Until the first has ended, the old file is unharmed.
  std::shared_ptr<File> put_in_place(ByteView more, uint64_t room);
  void adopt(std::shared_ptr<File> file);
  std::shared_ptr<File> confirm_old_file(const Bytes& contents);
  void append(ByteView frame);
  void remove_aside();

  Disk& disk_;
  const uint64_t room_;
  uint64_t room_ends_at_ = 0;
  std::shared_ptr<File> file_;  // null while it must be rewritten,
  Bytes to_rewrite_;            // with this
  uint64_t bytes_ = 0;          // that are synced
  bool set_aside_ = false;
  std::vector<Term> recovered_promises_;
};

}  // namespace quorra::rank
