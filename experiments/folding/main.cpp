// Plays a whole study through one design. Every design must print the same digest.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <numeric>

#include "designs.h"
#include "estimator/narrow.h"
#include "study/layout.h"
#include "synthetic/ensemble.h"

namespace quorra::experiment {
namespace {

struct Options {
  std::string design = "beside";
  uint32_t runs = 4000;
  uint32_t batch = 100;
  uint32_t shards = 4;
  uint32_t fail_every = 5;
};

// That of scripts/bench throughput.
study::Layout benchmark_layout(uint32_t runs) {
  study::Layout layout{.places = {{.cells = 250'000}},
                       .fields = {{.steps = 20}},
                       .estimator = {.planned_runs = runs}};
  layout.cut_into_shards(4);
  return layout;
}

void send_run(const study::Layout& layout, const Share& share, uint32_t run, size_t index,
              Design& design) {
  const synthetic::Ensemble ensemble{.steps = layout.fields[0].steps,
                                     .cells = layout.places[0].cells};
  std::vector<uint64_t> ids(layout.places[0].shard_cells);
  std::vector<double> sent(ids.size());
  std::vector<float> values(ids.size());
  for (size_t slab = 0; slab < share.slabs.size(); ++slab) {
    std::iota(ids.begin(), ids.end(), share.slabs[slab].first_cell);
    ensemble.generate(run, 0, share.slabs[slab].step, ids, sent.data());
    std::ranges::transform(sent, values.begin(), estimator::narrow);
    design.arrive(slab, index, values);
  }
}

nlohmann::ordered_json play(const Options& options) {
  const study::Layout layout = benchmark_layout(options.runs);
  Share share{estimator::make_estimator(layout.estimator, estimator::Precision::kFloat32),
              {},
              options.runs};
  for (ShardId shard = 0; shard < options.shards; ++shard) {
    for (SlabIndex slab = 0; slab < layout.slabs(); ++slab) {
      share.slabs.push_back(layout.slab(shard, slab));
    }
  }
  const std::unique_ptr<Design> design = make_design(options.design, share);
  for (uint32_t first = 0, epoch = 1; first < options.runs; first += options.batch, ++epoch) {
    const uint32_t runs = std::min(options.batch, options.runs - first);
    for (uint32_t i = 0; i < runs; ++i) send_run(layout, share, first + i, i, *design);
    design->commit(runs, epoch % options.fail_every == 0);
  }
  return design->figures();
}

}  // namespace
}  // namespace quorra::experiment

int main(int argc, char** argv) {
  quorra::experiment::Options options;
  CLI::App app("Compares ways of taking a rank's shards through its epochs.");
  app.add_option("design", options.design)
      ->check(CLI::IsMember({"beside", "in-place", "on-arrival"}));
  app.add_option("--runs", options.runs);
  app.add_option("--batch", options.batch, "runs in each epoch")->check(CLI::PositiveNumber);
  app.add_option("--shards", options.shards, "a rank has 16")->check(CLI::Range(1, 16));
  app.add_option("--fail-every", options.fail_every, "epochs between failed proposals")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  std::cout << quorra::experiment::play(options) << "\n";
}
