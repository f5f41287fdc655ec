#include "rank/store/ledger_file.h"

#include <fmt/core.h>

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
void append_frame(File& file, const T& value) {
  Frame frame{.contents = encode(value)};
  frame.checksum = checksum(frame.contents);
  const Bytes encoded = encode(frame);
  const ByteView pieces[] = {encoded};
  file.append(pieces);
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

// Empty if it is missing.
Bytes contents_of(Disk& disk) try {
  return contents_of(*disk.open(LedgerFile::kName));
} catch (const CorruptData&) {
  return {};
}

}  // namespace

LedgerFile::LedgerFile(Disk& disk, uint64_t study_id, const RankName& rank,
                       protocol::Ledger& ledger)
    : disk_(disk) {
  recovered_promises_ = read(contents_of(disk), study_id, rank, ledger);
  file_ = disk.create(kDraftName);
  append_frame(*file_, Owner{study_id, rank});
  if (ledger.head().index == 0) {
    for (const Term term : recovered_promises_) append_frame(*file_, Update{.promised = term});
  }
  write({recovered_promise(), ledger.excerpt_after({})});
  disk.rename(kDraftName, kName);
  disk.sync_names();
}

void LedgerFile::check_owner(Disk& disk, uint64_t study_id, const RankName& rank) try {
  const Bytes contents = contents_of(disk);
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
  append_frame(*file_, update);
  file_->sync();
}

void LedgerFile::check_present() const {
  try {
    if (disk_.open(kName)->size() == file_->size()) return;
  } catch (const CorruptData&) {
    // There is no such file.
  }
  throw DiskError("its files were removed or replaced while it ran");
}

void LedgerFile::scrub() const {
  try {
    file_->drop_cache();
    const Bytes contents = contents_of(*file_);
    for (Decoder decoder(contents); !decoder.rest().empty();) next_frame(decoder);
  } catch (const CorruptData&) {
    throw DiskError("its copy of the ledger is damaged, and will be fetched again on a restart");
  }
}

}  // namespace quorra::rank
