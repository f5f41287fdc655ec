#include "rank/store/ledger_file.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

namespace quorra::rank {
namespace {

const std::string kDraftName = "marks.new";
const std::string kAsideName = "marks.unreadable";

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
} catch (const CorruptData&) {
  return Bytes();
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
                       protocol::Ledger& ledger)
    : disk_(disk) {
  const std::optional<Bytes> contents = contents_of(disk, kName);
  recovered_promises_ = read(contents.value_or(Bytes()), study_id, rank, ledger);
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
  try {
    rewrite({});
  } catch (const DiskFull&) {
    if (set_aside_ || contents->empty()) throw;
    // The last process may have died before its sync, or after one that failed.
    const std::shared_ptr<File> old = disk.open(kName);
    old->sync();
    old->drop_cache();
    disk.sync_names();
    if (contents_of(disk, kName) != contents) throw;
  }
  if (taken_back || ledger.head().index > 0) remove_aside();
}

void LedgerFile::rewrite(ByteView more) {
  const ByteView pieces[] = {to_rewrite_, more};
  const std::shared_ptr<File> draft = write_new_file(disk_, kDraftName, pieces);
  disk_.rename(kDraftName, kName);
  disk_.sync_names();
  file_ = draft;
  bytes_ = std::exchange(to_rewrite_, {}).size() + more.size();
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
  try {
    Decoder decoder(contents);
    skip_owner(decoder, study_id, rank);
    while (!decoder.rest().empty()) {
      const auto update = decode<Update>(next_frame(decoder));
      if (update.promised > (promises.empty() ? 0 : promises.back()))
        promises.push_back(update.promised);
      if (!ledger.merge(update.excerpt)) break;
    }
  } catch (const CorruptData&) {
    // Missing, torn or damaged. No new process is trusted to remember until it has caught up.
  }
  return promises;
}

void LedgerFile::write(const Update& update) {
  Bytes frame;
  append_frame(frame, update);
  file_ ? append(frame) : rewrite(frame);
  if (!update.excerpt.entries.empty()) remove_aside();
}

void LedgerFile::append(ByteView frame) try {
  file_->append({&frame, 1});
  file_->sync();
  bytes_ += frame.size();
} catch (const DiskFull&) {
  // Whatever followed a torn frame would be lost.
  to_rewrite_ = contents_of(disk_, kName).value_or(Bytes());
  if (to_rewrite_.size() < bytes_) throw DiskError("its copy of the ledger cannot be read back");
  to_rewrite_.resize(bytes_);
  file_.reset();
  throw;
}

void LedgerFile::check_present() const {
  if (set_aside_ && contents_of(disk_, kAsideName))
    throw DiskError("its copy of the ledger can be read again, and will be used on a restart");
  try {
    const uint64_t size = disk_.open(kName)->size();
    if (!file_ || size == file_->size()) return;
  } catch (const CorruptData&) {
    // There is no such file.
  }
  throw DiskError("its files were removed or replaced while it ran");
}

void LedgerFile::scrub() const {
  if (!file_) return;
  try {
    file_->drop_cache();
    const Bytes contents = contents_of(*file_);
    for (Decoder decoder(contents); !decoder.rest().empty();) next_frame(decoder);
  } catch (const CorruptData&) {
    throw DiskError("its copy of the ledger is damaged, and will be fetched again on a restart");
  }
}

}  // namespace quorra::rank
