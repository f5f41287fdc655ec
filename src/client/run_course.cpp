// How RunWriter keeps a run of several jobs from counting for only some of them. A whole run's
// steps are counted; but one that is sent by time, or may end early, looks whole without a part. So
// each attempt leaves notes of its course, and later ones are held to them.
// See journal/continued-runs.md.
#include <fmt/core.h>

#include "client/convert.h"
#include "client/run_writer.h"
#include "platform/os/files.h"

namespace quorra::client {
namespace {

namespace fs = std::filesystem;

// A restart may change the time steps, but to miss a send doubles an interval.
constexpr double kLongestStretch = 1.9;

template <class Note>
std::optional<Note> read_note(const fs::path& file) try {
  return decode<Note>(bytes_of(read_file(file).value_or("")));
} catch (const CorruptData&) {
  return std::nullopt;
}

void write_note(const fs::path& file, const auto& note) {
  replace_file(file, text_of(encode(note)));
}

fs::path note_in(const fs::path& folder, const std::string& name) {
  return folder / study::kSavesFolder / name;
}

}  // namespace

void RunWriter::begin_trace() {
  const Result failure = failure_of([this] {
    const std::string folder = restart_dir();
    if (!first() || folder.empty()) return;
    trace_.emplace();
    const bool may_hold_checkpoint = std::ranges::any_of(list_folder(folder), [](const auto& file) {
      return file.filename() != study::kSavesFolder;
    });
    if (!may_hold_checkpoint) return;
    if (auto noted = read_note<std::vector<uint64_t>>(note_in(folder, "trace"))) trace_ = noted;
  });
  group_.broadcast(trace_);
  if (trace_) group_.agree(failure);
}

// A solver may send its initial state before it loads its checkpoint, or count its time afresh.
void RunWriter::keep_to_trace(Send send, study::CellValues values) {
  if (!send.when.time && !layout().sources[send.source].may_end_early()) return;
  if (!std::has_single_bit(++traced_sends_)) return;
  const std::vector<uint64_t> parts =
      group_.gather(std::visit([](auto span) { return checksum(std::as_bytes(span)); }, values));
  group_.agree(failure_of([&] {
    if (!first()) return;
    const uint64_t digest = checksum(encode(parts), checksum(encode(send.when)));
    const size_t index = std::countr_zero(traced_sends_);
    if (index == trace_->size()) {
      trace_->push_back(digest);
      write_note(note_in(restart_dir(), "trace"), *trace_);
    }
    if (trace_->at(index) == digest) return;
    throw UserError(fmt::format(
        "its {} is not what an earlier attempt sent. A solver that goes on from its own checkpoint "
        "must save with it, and resume{}",
        step_order_->describe(send), ask_for_fresh_start(restart_dir())));
  }));
}

void RunWriter::check_begins_as_before(Send send) {
  if (restart_dir().empty()) return;
  const fs::path note = note_in(restart_dir(), study::kBeganNote);
  const std::optional<double> began = read_note<double>(note);
  if (!began) return write_note(note, *send.when.time);
  if (*send.when.time <= *began) return;
  throw UserError(fmt::format(
      "it began with {}, later than an earlier attempt did. A solver that goes on from its own "
      "checkpoint must save with it, and resume{}",
      step_order_->describe(send), ask_for_fresh_start(restart_dir())));
}

// A solver that is killed between its own checkpoint and the save has a later one than resume's.
void RunWriter::check_goes_on_as_before(Send send) {
  const std::optional<When>& last = step_order_->last_sent(send.source);
  if (!last) return;
  const auto [save, was_left_to_us] = *std::exchange(fork_, std::nullopt);
  const fs::path note = note_in(saves_folder_, fmt::format("{}.next-{}", save.stem(), send.source));
  const DefaultArithmetic arithmetic;
  const double interval = *send.when.time - last->time.value();
  const std::optional<double> earlier = read_note<double>(note);
  if (!earlier) return write_note(note, interval);
  if (!was_left_to_us || interval < kLongestStretch * *earlier) return;
  throw UserError(fmt::format(
      "it went on from checkpoint {} with {}, where an earlier attempt sent time {}. Load the "
      "checkpoint that resume returns, or tell resume which was loaded{}",
      save.checkpoint, step_order_->describe(send), *last->time + *earlier,
      ask_for_fresh_start(saves_folder_)));
}

// One that leaves its loop to be continued may still write a last output. So under a launcher, a
// run that truly ends so soon after a save is left to one more job, which need not save again.
void RunWriter::check_is_no_pause() {
  if (sends_since_save_.empty() || step_order_->check_complete()) return;
  const bool has_free_job = config_.attempt.claim != 0 && saves_folder_ == restart_dir() &&
                            saves_->checkpoint() > resumed_from_;
  const auto rest = step_order_->after_end(directory().definition().times.of_sources);
  const auto went_on = [&](Send send) {
    return sends_since_save_[send.source] > (has_free_job ? 1 : 0);
  };
  if (rest.empty() || std::ranges::any_of(rest, went_on)) return;
  if (first()) replace_file(note_in(saves_folder_, study::pause_mark_of(attempt_)), "");
  throw UserError(
      "it finished early, straight after a save. To be continued, exit without finishing. If the "
      "run has ended, finish without saving");
}

}  // namespace quorra::client
