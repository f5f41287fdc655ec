#include "api/export/questions/kept_runs.h"

#include <fmt/format.h>

#include <condition_variable>

#include "api/client/decoding.h"
#include "api/export/hdf5.h"
#include "study/kept_windows.h"
#include "study/read_grain.h"

namespace quorra::api {
namespace {

// Their product is about the memory that a scan needs.
constexpr size_t kScanThreads = 8;
constexpr size_t kScanBlockBytes = 16 << 20;
constexpr size_t kBytesWorthARequest = 1 << 20;
// Steps share a block only up to so many series, since a series' maps may outweigh a few runs.
constexpr size_t kMostSeriesOfSteps = 1 << 15;

struct CellRange {
  uint64_t first, end;
};

// A rank reads whole windows, so blocks end where those do. `cell_bytes` is for all the runs.
// Narrow shards share a block if there are steps to keep the threads busy. Otherwise each shard
// would read and write the same chunks of the file again.
std::vector<CellRange> plan_scan(const study::Place& place, size_t cell_bytes, bool has_steps,
                                 std::optional<std::span<const uint64_t>> cells) {
  size_t most = std::max<size_t>(kScanBlockBytes / cell_bytes, 1);
  most = most > study::kWindowSeries ? most - most % study::kWindowSeries : std::bit_floor(most);
  const uint64_t joined =
      has_steps ? std::min(most, kMostSeriesOfSteps) / place.shard_cells * place.shard_cells : 0;
  const auto limit_after = [&](uint64_t cell) {
    if (joined > 0) return std::min((cell / joined + 1) * joined, place.cells);
    const ShardId shard = place.shard_of(cell);
    const uint64_t start = place.first_cell(shard);
    return std::min(start + ((cell - start) / most + 1) * most, place.first_cell(shard + 1));
  };
  std::vector<CellRange> ranges;
  for (uint64_t cell = 0; !cells && cell < place.cells; cell = ranges.back().end)
    ranges.push_back({cell, limit_after(cell)});
  for (const uint64_t cell : cells.value_or(std::span<const uint64_t>())) {
    if (ranges.empty() || cell >= limit_after(ranges.back().first) ||
        cell > ranges.back().end + kBytesWorthARequest / cell_bytes)
      ranges.push_back({cell});
    ranges.back().end = cell + 1;
  }
  return ranges;
}

// A request costs milliseconds however little it asks for, so narrow blocks have many steps.
uint32_t steps_in_block(const study::Field& field, std::span<const CellRange> ranges,
                        size_t cell_bytes) {
  size_t widest = 1;
  for (const auto [first, end] : ranges) widest = std::max(widest, end - first);
  const size_t fitting = std::min(kScanBlockBytes / cell_bytes, kMostSeriesOfSteps) / widest;
  const size_t together = study::read_grain(field).steps;
  return std::max<size_t>(fitting > together ? fitting - fitting % together : fitting, 1);
}

template <class Real>
study::CellValues viewed_as(ByteView bytes) {
  return std::span(reinterpret_cast<const Real*>(bytes.data()), bytes.size() / sizeof(Real));
}

}  // namespace

void work_in_order(size_t tasks, const std::function<Finish(size_t, size_t)>& work) {
  std::mutex mutex;
  std::condition_variable turn;
  std::atomic<size_t> begun = 0;
  size_t finished = 0;
  std::exception_ptr failure;
  const auto serve = [&](size_t thread) {
    calm_hdf5();
    for (size_t task = begun++; task < tasks; task = begun++) {
      Finish finish;
      try {
        finish = work(task, thread);
      } catch (...) {
        finish = [error = std::current_exception()] { std::rethrow_exception(error); };
      }
      std::unique_lock lock(mutex);
      turn.wait(lock, [&] { return finished == task || failure; });
      if (failure) return;
      try {
        if (finish) finish();
      } catch (...) {
        failure = std::current_exception();
        begun = tasks;
      }
      ++finished;
      turn.notify_all();
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(tasks, kScanThreads))
    threads.emplace_back(serve, threads.size());
  threads.clear();
  if (failure) std::rethrow_exception(failure);
}

KeptRuns::KeptRuns(const study::StudyDirectory& directory, const study::Study& study, Epoch epoch,
                   std::vector<RunId> manifest, Hurry hurry)
    : directory_(directory),
      study_info_(study, directory.layout(), directory),
      weights_(study.weights),
      epoch_(epoch),
      manifest_(std::move(manifest)),
      hurry_(std::move(hurry)),
      sources_(kScanThreads) {
  choose([](RunId) { return true; });
}

void KeptRuns::choose(const std::function<bool(RunId)>& is_chosen) {
  chosen_.clear(), with_values_.clear();
  for (uint32_t place = 0; place < manifest_.size(); ++place) {
    const RunId id = manifest_[place];
    if (!is_chosen(id)) continue;
    if (!weights_.withdraw(id)) with_values_.push_back({id, place, uint32_t(chosen_.size())});
    chosen_.push_back(id);
  }
}

void KeptRuns::scan(const std::vector<study::FieldSpec>& fields, StepRange steps,
                    std::optional<std::span<const uint64_t>> cells,
                    const std::function<Finish(const KeptBlock&)>& work) {
  QUORRA_CHECK(!fields.empty() && !manifest_.empty());
  const bool has_steps = std::ranges::max(fields, {}, &study::FieldSpec::steps).steps > 1;
  size_t cell_bytes = 0;
  for (const study::FieldSpec& field : fields)
    cell_bytes += manifest_.size() * value_bytes(field.precision);
  const std::vector<CellRange> ranges =
      plan_scan(directory_.layout().places[fields.front().place], cell_bytes, has_steps, cells);
  const Json run_ids = manifest_;
  const uint32_t at_once = steps_in_block(fields.front(), ranges, cell_bytes);
  const size_t tasks = ranges.size() * ((steps.count + at_once - 1) / at_once);
  work_in_order(tasks, [&](size_t task, size_t thread) -> Finish {
    std::unique_ptr<BlockSource>& source = sources_[thread];
    if (!source) source = std::make_unique<BlockSource>(directory_, study_info_, hurry_);
    const auto [first, end] = ranges[task % ranges.size()];
    const uint32_t before = task / ranges.size() * at_once;
    KeptBlock block{
        {steps.first + before, std::min(at_once, steps.count - before)}, first, end - first};
    std::vector<Buffer> answers;
    for (const study::FieldSpec& field : fields) try {
        const auto [step, count] = field.steps > 1 ? block.steps : StepRange();
        block.steps_of.push_back(count);
        answers.push_back(source->get(
            fmt::format("/v1/values/{}?epoch={}&steps={}:{}&cells={}:{}&weights_digest={}",
                        field.name, epoch_, step, step + count, first, end, weights_.digest)));
        const ByteView values =
            read_map(answers.back().view(), {{"field", field.name},
                                             {"epoch", epoch_},
                                             {"run_ids", run_ids},
                                             {"dtype", estimator::name_of(field.precision)},
                                             {"shape", {manifest_.size(), count, block.cells}}});
        const bool is_narrow = field.precision == estimator::Precision::kFloat32;
        block.values.push_back(is_narrow ? viewed_as<float>(values) : viewed_as<double>(values));
      } catch (const CorruptData& fault) {
        throw ApiError::bad_answer("/v1/values", fault.what());
      }
    return [&, task, finish = work(block)] {
      if (finish) finish();
      if (progress) progress(double(task + 1) / double(tasks));
    };
  });
}

}  // namespace quorra::api
