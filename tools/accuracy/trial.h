// What the two trials of accuracy share: the truth about a series, and how an estimator is asked.
#pragma once

#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "accuracy/classic.h"
#include "accuracy/sources.h"
#include "estimator/statistic_plan.h"

namespace quorra::accuracy {

using Answers = std::array<estimator::Reading<float>, kPercentiles.size()>;

struct Options {
  explicit Options(CLI::App& app);  // which fills it in
  std::vector<Source> sources() const;

  uint32_t runs = 4000, cells = 20'000;
  uint64_t seed = 0;
  unsigned threads = std::thread::hardware_concurrency();
  std::vector<std::string> files;
};

struct Truth {
  explicit Truth(const Series& drawn);
  // The real errors allow the estimate so many steps of float32 either way.
  estimator::AccuracySummary judge(const Answers& answers, int steps_allowed) const;

  std::vector<uint32_t> ascending;
  Series sent;                  // sorted
  std::vector<float> narrowed;  // sorted
};

// Some cells' values as a rank gets them.
class Table {
 public:
  explicit Table(std::span<const Series> sent);
  // Neighbours have the order's opposite variants.
  Table(std::span<const Series> drawn, std::span<const Truth> truths, Order order,
        std::mt19937_64& random);

  std::vector<const std::byte*> rows() const;  // one for each run
  std::vector<float> series(size_t cell) const;

 private:
  size_t cells_;
  std::vector<float> values_;  // [run][cell]
};

// One for each cell.
std::vector<Answers> read_answers(const estimator::Estimator& estimator,
                                  const estimator::Slab& slab, const estimator::SlabState& state);

nlohmann::json row_of(const Source& source, Order order, const std::string& estimator,
                      const estimator::AccuracySummary& summary);

// Calls trial.try_chunk() on several threads, and merges the map that each of them filled.
template <class Results>
Results over_chunks(const Source& source, uint32_t chunk_cells, unsigned threads,
                    const auto& trial) {
  Results all;
  std::mutex mutex;
  std::atomic<uint32_t> next_cell = 0;
  const auto work = [&] {
    Results mine;
    for (uint32_t first; (first = next_cell.fetch_add(chunk_cells)) < source.cells;) {
      trial.try_chunk(first, source.series(first, std::min(chunk_cells, source.cells - first)),
                      mine);
    }
    const std::lock_guard lock(mutex);
    for (const auto& [key, result] : mine) all[key].merge(result);
  };
  std::vector<std::jthread> workers(threads);
  for (std::jthread& worker : workers) worker = std::jthread(work);
  workers.clear();
  return all;
}

}  // namespace quorra::accuracy
