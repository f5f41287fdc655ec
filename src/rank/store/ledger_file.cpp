#include "rank/store/ledger_file.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

namespace quorra::rank {
namespace {

constexpr char kReadingTestName[] = "reading-test";
const std::string kDraftName = "marks.new";
constexpr uint64_t kScrubbedAtOnce = 1 << 20;

// A release cuts a ledger at the first operation that it does not know, but leaves another study's
// alone. A rank's folder may meet it apart from the study's `identity`, as beside an old backup.
constexpr uint64_t kFormat8 = 8, kFormat9 = 900;

struct Owner {
  uint64_t study_id = 0;  // plus one of those, unless 0.4.0 wrote it
  RankName rank;
  QUORRA_FIELDS(study_id, rank)
};

// The file is a series of frames. The first holds an Owner, and each later one an Update, or a
// piece of the next Update's snapshot. So no snapshot has to be in one place in memory.
struct FrameHeader {
  static constexpr uint32_t kPiece = 1U << 31;
  uint64_t checksum = 0;
  uint32_t length = 0;  // plus kPiece, which then also seeds the checksum
  QUORRA_FIELDS(checksum, length)
};

struct Frame {
  ByteView contents;
  bool is_piece = false;
};

using Pieces = std::vector<protocol::Piece>;

protocol::Piece piece_of(const auto&... values) {
  Bytes bytes;
  (Encoder(bytes).put(values), ...);
  return protocol::Piece(std::string(text_of(bytes)));
}

std::vector<ByteView> views_of(const Pieces& pieces) {
  std::vector<ByteView> views;
  for (const protocol::Piece& piece : pieces) views.push_back(bytes_of(piece.view()));
  return views;
}

uint64_t size_of(const Pieces& pieces) {
  uint64_t bytes = 0;
  for (const protocol::Piece& piece : pieces) bytes += piece.view().size();
  return bytes;
}

void append_frame(Pieces& out, const protocol::Piece& contents, uint32_t mark = 0) {
  const ByteView bytes = bytes_of(contents.view());
  QUORRA_CHECK(bytes.size() < FrameHeader::kPiece);
  out.push_back(piece_of(FrameHeader{checksum(bytes, mark), uint32_t(bytes.size()) + mark}));
  out.push_back(contents);
}

void append_update(Pieces& out, const LedgerFile::Update& update) {
  const std::optional<protocol::Snapshot>& snapshot = update.excerpt.snapshot;
  if (!snapshot) return append_frame(out, piece_of(update));
  for (const protocol::Piece& piece : snapshot->pieces)
    append_frame(out, piece, FrameHeader::kPiece);
  append_frame(out, piece_of(update, snapshot->digest));
}

LedgerFile::Update update_in(ByteView frame, Pieces before) {
  Decoder decoder(frame);
  auto update = decoder.next<LedgerFile::Update>();
  if (!before.empty()) update.excerpt.snapshot = {decoder.next<uint64_t>(), std::move(before)};
  if (!decoder.rest().empty()) throw CorruptData("a frame of the ledger file is too long");
  return update;
}

// If it throws, `rest` is as it was.
Frame next_frame(ByteView& rest) {
  Decoder decoder(rest);
  const auto header = decoder.next<FrameHeader>();
  const uint32_t mark = header.length & FrameHeader::kPiece, bytes = header.length - mark;
  const ByteView after = decoder.rest();
  if (bytes > after.size() || checksum(after.first(bytes), mark) != header.checksum)
    throw CorruptData("a frame of the ledger file fails its checksum");
  rest = after.subspan(bytes);
  return {after.first(bytes), mark != 0};
}

void skip_owner(ByteView& rest, uint64_t study_id, const RankName& rank) {
  const auto owner = decode<Owner>(next_frame(rest).contents);
  const bool is_ours = owner.study_id == study_id || owner.study_id == study_id + kFormat8 ||
                       owner.study_id == study_id + kFormat9;
  if (is_ours && owner.rank == rank) return;
  throw UserError(
      fmt::format("the directory of {} belongs to {} of {} study, so it was left untouched.\n"
                  "  Give this rank its own directory, or an empty one.",
                  rank, owner.rank, is_ours ? "this" : "another"));
}

// Empty if it is missing. Nothing if it cannot be read, or not even its first frame is sound.
std::optional<Bytes> contents_of(Disk& disk, const std::string& name) try {
  const std::shared_ptr<File> file = disk.open(name);
  Bytes contents(file->size());
  file->read(0, contents);
  ByteView rest = contents;
  next_frame(rest);
  return contents;
} catch (const DiskFault&) {
  return std::nullopt;
} catch (const CorruptData&) {
  return std::ranges::count(disk.list(), name) > 0 ? std::nullopt : std::optional(Bytes());
}

bool is_filler_from(size_t offset, ByteView contents) {
  return std::ranges::equal(contents.subspan(offset), filler(offset, contents.size()));
}

ByteView after_sound_frames(ByteView contents) {
  try {
    while (!contents.empty()) next_frame(contents);
  } catch (const CorruptData&) {
    // That one is damaged, or is not all there.
  }
  return contents;
}

size_t sound_bytes(ByteView contents) {
  return contents.size() - after_sound_frames(contents).size();
}

// Returns how many bytes were used. If the file is missing, torn or damaged, that is no harm: no
// new process is trusted to remember until it has caught up.
size_t replay(ByteView contents, uint64_t study_id, const RankName& rank, protocol::Ledger& ledger,
              std::vector<Term>& promises) {
  size_t used = 0;
  try {
    ByteView rest = contents;
    skip_owner(rest, study_id, rank);
    while ((used = contents.size() - rest.size()) < contents.size()) {
      Pieces pieces;
      Frame frame;
      while ((frame = next_frame(rest)).is_piece)
        pieces.emplace_back(std::string(text_of(frame.contents)));
      const LedgerFile::Update update = update_in(frame.contents, std::move(pieces));
      if (update.promised > (promises.empty() ? 0 : promises.back()))
        promises.push_back(update.promised);
      if (!ledger.merge(update.excerpt)) break;
    }
  } catch (const CorruptData&) {
    // The rest is filler, or is lost.
  }
  return used;
}

// Over what a file of this size has from `offset` on, and beyond if that is too little.
void write_at(File& file, uint64_t size, uint64_t offset, ByteView bytes) {
  const size_t within = std::min(size - std::min(size, offset), bytes.size());
  const ByteView beyond = bytes.subspan(within);
  if (within > 0) file.overwrite(offset, bytes.first(within));
  if (!beyond.empty()) file.append(offset + within, {&beyond, 1});
}

}  // namespace

Bytes filler(uint64_t first, uint64_t end) {
  std::vector<uint64_t> words;
  for (uint64_t i = first / 8; 8 * i < end; ++i)
    words.push_back(checksum(std::as_bytes(std::span(&i, 1))));
  const ByteView wanted = std::as_bytes(std::span(words)).subspan(first % 8, end - first);
  return {wanted.begin(), wanted.end()};
}

LedgerFile::LedgerFile(Disk& disk, uint64_t study_id, const RankName& rank,
                       protocol::Ledger& ledger, uint64_t room, TakeSpare take_spare,
                       uint64_t process)
    : disk_(disk), room_(room), take_spare_(std::move(take_spare)) {
  const std::optional<Bytes> contents = contents_of(disk, kName);
  const ByteView found = contents ? ByteView(*contents) : ByteView();
  const size_t used = replay(found, study_id, rank, ledger, recovered_promises_);
  append_frame(owner_frame_, piece_of(Owner{study_id + kFormat9, rank}));
  to_rewrite_ = owner_frame_;
  const bool is_cut = !is_filler_from(used, found);
  const bool whole = !is_cut && text_of(found).starts_with(protocol::joined(owner_frame_));
  const auto names = disk.list();
  try {
    if (std::ranges::count(names, kReadingTestName) > 0) disk.remove(kReadingTestName);
  } catch (const DiskError&) {
    // A process that was killed has left it, and the next may remove it.
  }
  const bool taken_back = take_back(study_id, rank, ledger);
  const auto aside_name = [&] { return fmt::format("{}.old-{:x}", kName, process); };
  while (aside_.contains(aside_name())) ++process;
  inherited_ = {aside_name(), sound_bytes(found), contents && found.empty()};
  if (!contents || (!found.empty() && !whole)) check_that_reads_work(!contents);
  if (!contents || is_cut)
    spdlog::warn("its copy of the ledger cannot be read in full, and is kept until it is replaced");
  if (ledger.head().index == 0) {
    for (const Term term : recovered_promises_)
      append_update(to_rewrite_, Update{.promised = term});
  }
  append_update(to_rewrite_, Update{recovered_promise(), ledger.excerpt_after({})});
  const bool may_go_on = whole && !taken_back && !disk.may_get_late_writes();
  std::shared_ptr<File> fresh;
  try {
    std::shared_ptr<File> draft;
    try {
      draft = may_go_on ? draft_with_room(found.size() - used)
                        : write_somehow(kDraftName, views_of(to_rewrite_));
    } catch (const DiskFull&) {
      // Only filler shows that the old file really ends here, and so is safe to go on with.
      if (may_go_on && used == found.size())
        draft = write_in_spare(kDraftName, views_of(to_rewrite_));
      if (!draft) throw;
    }
    name_the_draft();  // until now, the old file is unharmed
    fresh = std::move(draft);
  } catch (const DiskError&) {
    const std::shared_ptr<File> old =
        taken_back || found.empty() ? nullptr : confirm_old_file(*contents);
    if (!old) throw;
    if (may_go_on) adopt(old, used);
  }
  if (fresh) adopt(fresh, size_of(to_rewrite_));
  keep_room();
}

bool LedgerFile::is_set_aside(std::string_view name) {
  return name.starts_with("marks.old-") || name == "marks.unreadable";  // up to format 12
}

bool LedgerFile::take_back(uint64_t study_id, const RankName& rank, protocol::Ledger& ledger) {
  for (const std::string& name : disk_.list()) {
    if (is_set_aside(name)) aside_[name];
  }
  bool any = false;
  for (auto& [name, sound] : aside_) {
    const Bytes contents = contents_of(disk_, name).value_or(Bytes());
    sound = sound_bytes(contents);
    protocol::Ledger earlier = ledger.empty_like();
    std::vector<Term> earlier_promises, promises;
    replay(contents, study_id, rank, earlier, earlier_promises);
    std::ranges::set_union(earlier_promises, recovered_promises_, std::back_inserter(promises));
    const Term promised = recovered_promise();
    const bool has_more = std::pair(earlier.head().term, earlier.head().index) >
                          std::pair(ledger.head().term, ledger.head().index);
    if (has_more) ledger = std::move(earlier);
    const bool has_others = std::exchange(recovered_promises_, promises) != promises;
    any |= has_more || recovered_promise() > promised || (has_others && ledger.head().index == 0);
  }
  return any;
}

void LedgerFile::name_the_draft() {
  if (inherited_ && !(inherited_->seemed_missing && disk_.create_new(kName))) {
    disk_.rename(kName, inherited_->aside_name);
    last_aside_ = inherited_->aside_name;
    aside_[last_aside_] = inherited_->sound_bytes;
    inherited_.reset();
    disk_.sync_names();
  }
  inherited_.reset();
  disk_.rename(kDraftName, kName);
}

// A disk that misreads everything has no damage that could be repaired. It must not count as a
// copy, and what it seems to lack must not be written over.
void LedgerFile::check_that_reads_work(bool at_any_cost) {
  const std::string name = kReadingTestName;
  const std::vector<ByteView> pieces = views_of(owner_frame_);
  try {
    (at_any_cost ? write_somehow(name, pieces) : write_new_file(disk_, name, pieces))->drop_cache();
  } catch (const DiskError&) {
    if (at_any_cost) throw;
    return;  // a disk that takes no writes tears the ledger's end
  }
  const bool readable = contents_of(disk_, name).has_value();
  disk_.remove(name);
  if (!readable) throw DiskError("its disk cannot read even what has just been written");
}

// The last process may have died before its sync, or after one that failed. Null unless these
// contents are on the medium.
std::shared_ptr<File> LedgerFile::confirm_old_file(const Bytes& contents) try {
  if (contents_of(disk_, kName) != contents) return nullptr;
  const std::shared_ptr<File> old = disk_.open(kName);
  old->sync();
  old->drop_cache();
  disk_.sync_names();
  return contents_of(disk_, kName) == contents ? old : nullptr;
} catch (const CorruptData&) {
  return nullptr;
}

void LedgerFile::rewrite(ByteView more) {
  std::vector<ByteView> pieces = views_of(to_rewrite_);
  pieces.push_back(more);
  std::shared_ptr<File> draft = write_somehow(kDraftName, pieces);
  name_the_draft();
  adopt(std::move(draft), size_of(to_rewrite_) + more.size());
}

std::shared_ptr<File> LedgerFile::write_somehow(const std::string& name,
                                                std::span<const ByteView> pieces) {
  try {
    return write_new_file(disk_, name, pieces);
  } catch (const DiskFull&) {
    if (std::shared_ptr<File> spare = write_in_spare(name, pieces)) return spare;
    throw;
  }
}

std::shared_ptr<File> LedgerFile::write_in_spare(const std::string& name,
                                                 std::span<const ByteView> pieces) {
  const std::shared_ptr<File> spare = take_spare_ ? take_spare_(name) : nullptr;
  if (!spare) return nullptr;
  try {
    const uint64_t size = spare->size();
    for (uint64_t offset = 0; const ByteView piece : pieces)
      write_at(*spare, size, std::exchange(offset, offset + piece.size()), piece);
    spare->sync();
    return spare;
  } catch (const DiskFull&) {
    disk_.remove(name);  // where even overwriting takes room, this makes some
  }
  return write_new_file(disk_, name, pieces);
}

std::shared_ptr<File> LedgerFile::draft_with_room(uint64_t filled) {
  const Bytes rest = filler(size_of(to_rewrite_), size_of(to_rewrite_) + filled);
  std::vector<ByteView> pieces = views_of(to_rewrite_);
  pieces.emplace_back(rest);
  std::shared_ptr<File> draft = write_new_file(disk_, kDraftName, pieces);
  try {
    if (room_ > 0) draft->reserve(room_);
  } catch (const DiskFull&) {
    disk_.remove(kDraftName);
    throw;
  }
  return draft;
}

void LedgerFile::adopt(std::shared_ptr<File> file, uint64_t bytes) {
  disk_.sync_names();
  bytes_ = bytes;
  size_ = room_ends_at_ = std::max(bytes, file->size());
  file_ = std::move(file);
  to_rewrite_.clear();
}

uint64_t LedgerFile::bytes() const { return file_ ? bytes_ : size_of(to_rewrite_); }

void LedgerFile::keep_room() try {
  if (!file_ || bytes_ + room_ / 2 <= room_ends_at_ || room_ == 0) return;
  file_->reserve(room_);
  room_ends_at_ = bytes_ + room_;
} catch (const DiskFull&) {
  // What is left of it must do.
}

void LedgerFile::remove_set_aside() {
  bool any = false;
  for (const std::string& name : disk_.list()) try {
      if (is_set_aside(name)) disk_.remove(name), any = true;
    } catch (const DiskFault& fault) {
      spdlog::warn(fault.what());
    }
  aside_.clear();
  inherited_.reset();
  may_need_aside_ = false;
  if (any) disk_.sync_names();
  keep_room();
}

void LedgerFile::remove_last_set_aside() try {
  if (!file_ || last_aside_.empty()) return;
  disk_.remove(last_aside_);
  aside_.erase(last_aside_);
} catch (const DiskError& error) {
  spdlog::warn(error.what());  // it goes with the others
}

void LedgerFile::check_owner(Disk& disk, uint64_t study_id, const RankName& rank) try {
  const Bytes contents = contents_of(disk, kName).value_or(Bytes());
  ByteView rest = contents;
  skip_owner(rest, study_id, rank);
} catch (const CorruptData&) {
  // The file is missing or damaged, and names no owner.
}

std::vector<Term> LedgerFile::read(ByteView contents, uint64_t study_id, const RankName& rank,
                                   protocol::Ledger& ledger) {
  std::vector<Term> promises;
  replay(contents, study_id, rank, ledger, promises);
  return promises;
}

void LedgerFile::write(const Update& update) try {
  Pieces frames;
  append_update(frames, update);
  const std::string bytes = protocol::joined(frames);
  if (file_ && file_->has_other_names()) leave_file();
  file_ ? append(bytes_of(bytes)) : rewrite(bytes_of(bytes));
  growth_ += bytes.size();
} catch (const DiskFull&) {
  // Only a leader that has taken over sends entries, and it has all that were published.
  if (!update.excerpt.entries.empty() || update.excerpt.snapshot) remove_set_aside();
  throw;
}

bool LedgerFile::replace_all(const Update& whole) {
  QUORRA_CHECK(whole.excerpt.snapshot);
  if (!file_ || !aside_.empty()) return false;
  growth_ = 0;
  to_rewrite_ = owner_frame_;
  append_update(to_rewrite_, whole);
  std::shared_ptr<File> draft;
  try {
    draft = draft_with_room(size_ - bytes_);
    check_present();  // a new file would hide that the disk has gone back under the running rank
    name_the_draft();
  } catch (const DiskFull&) {
    if (draft) disk_.remove(kDraftName);
    to_rewrite_.clear();
    return false;
  }
  file_.reset();  // if the new name cannot be synced, the next write must make the file again
  adopt(std::move(draft), size_of(to_rewrite_));
  keep_room();
  return true;
}

void LedgerFile::append(ByteView frame) try {
  if (!is_as_left(*file_)) throw DiskError("its copy of the ledger was changed while it ran");
  write_at(*file_, size_, bytes_, frame);
  file_->sync();
  bytes_ += frame.size();
  size_ = std::max(size_, bytes_);
} catch (const DiskFull&) {
  leave_file();  // whatever followed a torn frame would be lost
  throw;
}

void LedgerFile::leave_file() {
  Bytes contents = contents_of(disk_, kName).value_or(Bytes());
  const bool is_short = contents.size() < bytes_;
  contents.resize(bytes_);
  if (is_short || !after_sound_frames(contents).empty())
    throw DiskError("its copy of the ledger cannot be read back");
  to_rewrite_ = {protocol::Piece(std::string(text_of(contents)))};
  file_.reset();
}

// An older copy that ends in filler may have the same size.
bool LedgerFile::is_as_left(const File& file) const try {
  if (file.size() != size_) return false;
  if (size_ == bytes_) return true;
  Bytes last(sizeof(uint64_t));
  file.read(bytes_ - last.size(), last);
  return last != filler(bytes_ - last.size(), bytes_);
} catch (const CorruptData&) {
  return false;
}

void LedgerFile::check_present() const {
  for (const std::string& name : may_need_aside_ ? disk_.list() : std::vector<std::string>()) {
    const size_t known = aside_.contains(name) ? aside_.at(name) : 0;
    if (is_set_aside(name) && sound_bytes(contents_of(disk_, name).value_or(Bytes())) > known)
      throw DiskError("its copy of the ledger can be read again, and will be used on a restart");
  }
  try {
    const std::shared_ptr<File> named = disk_.open(kName);
    if (!file_ || is_as_left(*named)) return;
  } catch (const CorruptData&) {
    // There is no such file.
  }
  throw DiskError("its files were removed or replaced while it ran");
}

void LedgerFile::scrub() const {
  if (!file_) return;
  try {
    file_->drop_cache();
    Bytes unproven;
    const uint64_t size = file_->size();  // a start would read the filler too
    for (uint64_t offset = 0; offset < size; offset += kScrubbedAtOnce) {
      Bytes part(std::min(kScrubbedAtOnce, size - offset));
      file_->read(offset, part);
      part.resize(std::min(part.size(), bytes_ - std::min(bytes_, offset)));
      unproven.insert(unproven.end(), part.begin(), part.end());
      unproven.erase(unproven.begin(), unproven.end() - std::ssize(after_sound_frames(unproven)));
    }
    if (size >= bytes_ && unproven.empty()) return;
  } catch (const CorruptData&) {
    // It cannot be read.
  }
  throw DiskError("its copy of the ledger is damaged, and will be fetched again on a restart");
}

}  // namespace quorra::rank
