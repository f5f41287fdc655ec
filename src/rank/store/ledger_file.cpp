#include "rank/store/ledger_file.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

namespace quorra::rank {
namespace {

const std::string kDraftName = "marks.new";

struct Owner {
  uint64_t study_id = 0;
  RankName rank;
  QUORRA_FIELDS(study_id, rank)
};

// The file is a series of these. The first holds an Owner, and each later one an Update.
struct Frame {
  uint64_t checksum = 0;
  Bytes contents;
  QUORRA_FIELDS(checksum, contents)
};

template <class T>
void append_frame(Bytes& out, const T& value) {
  Frame frame{.contents = encode(value)};
  frame.checksum = checksum(frame.contents);
  const Bytes encoded = encode(frame);
  out.insert(out.end(), encoded.begin(), encoded.end());
}

Bytes next_frame(Decoder& decoder) {
  auto frame = decoder.next<Frame>();
  if (checksum(frame.contents) != frame.checksum)
    throw CorruptData("a frame of the ledger file fails its checksum");
  return std::move(frame.contents);
}

void skip_owner(Decoder& decoder, uint64_t study_id, const RankName& rank) {
  const auto owner = decode<Owner>(next_frame(decoder));
  if (owner.study_id == study_id && owner.rank == rank) return;
  throw UserError(
      fmt::format("the directory of {} belongs to {} of {} study, so it was left untouched.\n"
                  "  Give this rank its own directory, or an empty one.",
                  rank, owner.rank, owner.study_id == study_id ? "this" : "another"));
}

Bytes contents_of(const File& file) {
  Bytes contents(file.size());
  file.read(0, contents);
  return contents;
}

// Empty if it is missing, and nothing if it cannot be read.
std::optional<Bytes> contents_of(Disk& disk, const std::string& name) try {
  return contents_of(*disk.open(name));
} catch (const Unreadable&) {
  return std::nullopt;
} catch (const DiskFault&) {
  return std::nullopt;
} catch (const CorruptData&) {
  return Bytes();
}

bool has_only_sound_frames(ByteView contents) try {
  for (Decoder decoder(contents); !decoder.rest().empty();) next_frame(decoder);
  return true;
} catch (const CorruptData&) {
  return false;
}

// Returns whether all of the file was used. If it is missing, torn or damaged, that is no harm: no
// new process is trusted to remember until it has caught up.
bool replay(ByteView contents, uint64_t study_id, const RankName& rank, protocol::Ledger& ledger,
            std::vector<Term>& promises) try {
  Decoder decoder(contents);
  skip_owner(decoder, study_id, rank);
  while (!decoder.rest().empty()) {
    const auto update = decode<LedgerFile::Update>(next_frame(decoder));
    if (update.promised > (promises.empty() ? 0 : promises.back()))
      promises.push_back(update.promised);
    if (!ledger.merge(update.excerpt)) return false;
  }
  return true;
} catch (const CorruptData&) {
  return false;
}

// A disk that can read nothing has no damage that could be repaired, and must not count as a copy.
void check_that_reads_work(Disk& disk) {
  const std::string name = "reading-test";
  const ByteView pieces[] = {std::as_bytes(std::span(name))};
  write_new_file(disk, name, pieces)->drop_cache();
  const bool readable = contents_of(disk, name).has_value();
  disk.remove(name);
  if (!readable) throw DiskError("its disk cannot read even what has just been written");
}

}  // namespace

LedgerFile::LedgerFile(Disk& disk, uint64_t study_id, const RankName& rank,
                       protocol::Ledger& ledger, uint64_t room)
    : disk_(disk), room_(room) {
  const std::optional<Bytes> contents = contents_of(disk, kName);
  const bool whole =
      replay(contents.value_or(Bytes()), study_id, rank, ledger, recovered_promises_);
  set_aside_ = std::ranges::count(disk.list(), kAsideName) > 0;
  bool taken_back = false;
  if (set_aside_ && ledger.head().index == 0) {
    const std::optional<Bytes> aside = contents_of(disk, kAsideName);
    taken_back = aside.has_value();
    const std::vector<Term> later =
        std::exchange(recovered_promises_, read(aside.value_or(Bytes()), study_id, rank, ledger));
    for (const Term term : later) {
      if (term > recovered_promise()) recovered_promises_.push_back(term);
    }
  }
  if (!contents && !std::exchange(set_aside_, true)) {
    check_that_reads_work(disk);
    spdlog::warn("its copy of the ledger cannot be read, and will be fetched again");
    disk.rename(kName, kAsideName);
    disk.sync_names();
  }
  append_frame(to_rewrite_, Owner{study_id, rank});
  if (ledger.head().index == 0) {
    for (const Term term : recovered_promises_) append_frame(to_rewrite_, Update{.promised = term});
  }
  append_frame(to_rewrite_, Update{recovered_promise(), ledger.excerpt_after({})});
  const bool may_go_on = whole && !set_aside_ && !disk.may_get_late_writes();
  std::shared_ptr<File> fresh;
  try {
    fresh =
        put_in_place({}, may_go_on ? room_ : 0);  // the old file's room is not given up for less
  } catch (const DiskError&) {
    const std::shared_ptr<File> old =
        set_aside_ || contents->empty() ? nullptr : confirm_old_file(*contents);
    if (!old) throw;
    if (may_go_on) adopt(old);
  }
  if (fresh) adopt(fresh);
  keep_room();
  if (taken_back || ledger.head().index > 0) remove_aside();
}

// The last process may have died before its sync, or after one that failed. Null unless these
// contents are on the medium.
std::shared_ptr<File> LedgerFile::confirm_old_file(const Bytes& contents) {
  if (contents_of(disk_, kName) != contents) return nullptr;
  const std::shared_ptr<File> old = disk_.open(kName);
  old->sync();
  old->drop_cache();
  disk_.sync_names();
  return contents_of(disk_, kName) == contents ? old : nullptr;
}

void LedgerFile::rewrite(ByteView more) { adopt(put_in_place(more, 0)); }

std::shared_ptr<File> LedgerFile::put_in_place(ByteView more, uint64_t room) {
  const ByteView pieces[] = {to_rewrite_, more};
  std::shared_ptr<File> draft = write_new_file(disk_, kDraftName, pieces);
  try {
    if (room > 0) draft->reserve(room);
  } catch (const DiskFull&) {
    disk_.remove(kDraftName);
    throw;
  }
  disk_.rename(kDraftName, kName);
  return draft;
}

void LedgerFile::adopt(std::shared_ptr<File> file) {
  disk_.sync_names();
  bytes_ = room_ends_at_ = file->size();
  file_ = std::move(file);
  to_rewrite_ = {};
}

void LedgerFile::keep_room() try {
  if (!file_ || bytes_ + room_ / 2 <= room_ends_at_ || room_ == 0) return;
  file_->reserve(room_);
  room_ends_at_ = bytes_ + room_;
} catch (const DiskFull&) {
  // What is left of it must do.
}

void LedgerFile::remove_aside() {
  if (!std::exchange(set_aside_, false)) return;
  disk_.remove(kAsideName);
  disk_.sync_names();
}

void LedgerFile::check_owner(Disk& disk, uint64_t study_id, const RankName& rank) try {
  const Bytes contents = contents_of(disk, kName).value_or(Bytes());
  Decoder decoder(contents);
  skip_owner(decoder, study_id, rank);
} catch (const CorruptData&) {
  // The file is missing or damaged, and names no owner.
}

std::vector<Term> LedgerFile::read(ByteView contents, uint64_t study_id, const RankName& rank,
                                   protocol::Ledger& ledger) {
  std::vector<Term> promises;
  replay(contents, study_id, rank, ledger, promises);
  return promises;
}

void LedgerFile::write(const Update& update) {
  Bytes frame;
  append_frame(frame, update);
  file_ ? append(frame) : rewrite(frame);
  if (!update.excerpt.entries.empty()) remove_aside();
}

void LedgerFile::append(ByteView frame) try {
  if (file_->size() != bytes_) throw DiskError("its copy of the ledger was changed while it ran");
  file_->append({&frame, 1});
  file_->sync();
  bytes_ += frame.size();
} catch (const DiskFull&) {
  // Whatever followed a torn frame would be lost.
  to_rewrite_ = contents_of(disk_, kName).value_or(Bytes());
  const bool is_short = to_rewrite_.size() < bytes_;
  to_rewrite_.resize(bytes_);
  if (is_short || !has_only_sound_frames(to_rewrite_))
    throw DiskError("its copy of the ledger cannot be read back");
  file_.reset();
  throw;
}

void LedgerFile::check_present() const {
  if (set_aside_ && contents_of(disk_, kAsideName))
    throw DiskError("its copy of the ledger can be read again, and will be used on a restart");
  try {
    const uint64_t size = disk_.open(kName)->size();
    if (!file_ || size == bytes_) return;
  } catch (const CorruptData&) {
    // There is no such file.
  }
  throw DiskError("its files were removed or replaced while it ran");
}

void LedgerFile::scrub() const {
  if (!file_) return;
  try {
    file_->drop_cache();
    if (has_only_sound_frames(contents_of(*file_))) return;
  } catch (const CorruptData&) {
    // It cannot be read.
  }
  throw DiskError("its copy of the ledger is damaged, and will be fetched again on a restart");
}

}  // namespace quorra::rank
