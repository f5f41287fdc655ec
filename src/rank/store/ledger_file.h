#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/env/disk.h"
#include "protocol/ledger/ledger.h"

namespace quorra::rank {

// What a file that holds room has from `first` up to `end`. Zeros would take no room on a file
// system that compresses.
Bytes filler(uint64_t first, uint64_t end);

// A rank's own copy of the ledger, and the highest term that it has promised to follow. While the
// ledger is empty, it keeps the earlier promises too.
// Blocking, for one thread at a time. Throws DiskError.
class LedgerFile {
 public:
  struct Update {
    Term promised = 0;
    protocol::Excerpt excerpt;
    QUORRA_FIELDS(promised, excerpt.after, excerpt.entries)  // a snapshot has frames of its own
  };

  // Gives that name to a file whose contents do not matter, and returns it; or null.
  using TakeSpare = std::function<std::shared_ptr<File>(const std::string& name)>;

  // Merges all that is sound into `ledger`, and makes a new file of it. The old one may have been
  // misread, or have seemed short or missing. So it is set aside, and is used after all if more of
  // it can be read before remove_set_aside(). Throws UserError if the disk is someone else's.
  // If it cannot be rewritten, the old file stands. That is appended to if it is sound throughout,
  // and otherwise the rewriting is left to write().
  //
  // So that the rank can vote on a full disk, `room` is kept set aside at the file's end. Where
  // that fails, or the file must be replaced, the ledger is written over a spare file.
  // `process` names what it sets aside, and should differ from that of any earlier process.
  LedgerFile(Disk& disk, uint64_t study_id, const RankName& rank, protocol::Ledger& ledger,
             uint64_t room = 0, TakeSpare take_spare = nullptr, uint64_t process = 0);

  // Throws that UserError too, and writes nothing.
  static void check_owner(Disk& disk, uint64_t study_id, const RankName& rank);
  // Merges a file's contents into `ledger` in the same way, and returns the promises in them.
  static std::vector<Term> read(ByteView contents, uint64_t study_id, const RankName& rank,
                                protocol::Ledger& ledger);
  static constexpr char kName[] = "marks";
  static bool is_set_aside(std::string_view name);

  const std::vector<Term>& recovered_promises() const { return recovered_promises_; }  // ascending
  Term recovered_promise() const {
    return recovered_promises_.empty() ? 0 : recovered_promises_.back();
  }
  // Appends and syncs. After DiskFull it may be called again, with all that has not been written.
  void write(const Update& update);
  // In place of write(): makes the file anew, with only this, which has the whole ledger. Returns
  // false, with the file as it was, if the disk has no room for both.
  bool replace_all(const Update& whole);
  // What has been appended since that was last tried, or since the file was opened.
  uint64_t growth() const { return growth_; }
  // Renews the room that is set aside, if half is used and there is more.
  void keep_room();
  uint64_t bytes() const;  // without any filler
  // Throws DiskError if the file has been removed, cut or replaced under the running rank, or if
  // one that was set aside can be read now, so that the rank should start again.
  void check_present() const;
  // For when the present file is known to lack nothing that the earlier ones had.
  void remove_set_aside();
  // Likewise, but only of the one that this start has set aside, if it has.
  void remove_last_set_aside();
  // Whether no file of this process has yet taken the place of the one that it found.
  bool is_inherited() const { return inherited_.has_value(); }
  bool may_need_set_aside() const { return may_need_aside_; }
  // Rereads it from the medium, and throws DiskError if it is damaged.
  void scrub() const;

 private:
  // Merges the files that earlier processes set aside, and returns whether they had anything more.
  bool take_back(uint64_t study_id, const RankName& rank, protocol::Ledger& ledger);
  void name_the_draft();
  std::shared_ptr<File> write_in_spare(const std::string& name, std::span<const ByteView> pieces);
  void rewrite(ByteView more);
  // A new file with as much room as the old, which has so much filler.
  std::shared_ptr<File> draft_with_room(uint64_t filled);
  void adopt(std::shared_ptr<File> file, uint64_t bytes);  // which has the name by now
  // Like write_new_file(), but uses the spare file if there is no room. Filler may then follow.
  std::shared_ptr<File> write_somehow(const std::string& name, std::span<const ByteView> pieces);
  void check_that_reads_work(bool at_any_cost);
  bool is_as_left(const File& file) const;
  std::shared_ptr<File> confirm_old_file(const Bytes& contents);
  void append(ByteView frame);
  void leave_file();  // so that the next write makes it anew

  Disk& disk_;
  const uint64_t room_;
  const TakeSpare take_spare_;
  std::vector<protocol::Piece> owner_frame_;
  uint64_t room_ends_at_ = 0;
  std::shared_ptr<File> file_;               // null while it must be rewritten,
  std::vector<protocol::Piece> to_rewrite_;  // with this
  uint64_t bytes_ = 0;                       // that are synced
  uint64_t size_ = 0;                        // what lies between the two is filler
  uint64_t growth_ = 0;
  // The file that the start found, for as long as that has the name.
  struct Inherited {
    std::string aside_name;
    size_t sound_bytes = 0;
    bool seemed_missing = false;
  };
  std::optional<Inherited> inherited_;
  std::map<std::string, size_t> aside_;  // with how many bytes of each could be read
  std::string last_aside_;
  bool may_need_aside_ = true;
  std::vector<Term> recovered_promises_;
};

}  // namespace quorra::rank
