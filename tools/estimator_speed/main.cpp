// Times one thread of the estimator alone, over a whole study, and measures its codes.
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>
#include <numeric>

#include "estimator/estimator.h"
#include "estimator/narrow.h"
#include "synthetic/ensemble.h"

namespace quorra {
namespace {

struct Options {
  std::string family = "normal";
  std::string target;
  uint32_t kind = 0;
  bool float64 = false;
  uint32_t runs = 4000;
  uint32_t batch = 120;  // as in scripts/bench throughput
  uint32_t slab_cells = 3920;
  uint32_t slabs = 32;
  uint64_t mesh_cells = 250'000;
  uint32_t steps = 20;
};

double cpu_seconds(auto work) {
  const std::clock_t start = std::clock();
  work();
  return double(std::clock() - start) / CLOCKS_PER_SEC;
}

// Slabs from all over the mesh and all steps, and their states.
class Trial {
 public:
  explicit Trial(const Options& options)
      : options_(options),
        precision_(options.float64 ? estimator::Precision::kFloat64
                                   : estimator::Precision::kFloat32),
        estimator_(estimator::make_estimator(
            {.kind = estimator::EstimatorKind(options.kind), .planned_runs = options.runs},
            precision_)),
        ensemble_{
            .family = synthetic::Family(std::ranges::find(synthetic::kFamilyNames, options.family) -
                                        synthetic::kFamilyNames.begin()),
            .steps = options.steps,
            .cells = options.mesh_cells,
            .columns = synthetic::default_columns(options.mesh_cells)} {
    for (uint32_t i = 0; i < options.slabs; ++i) {
      const uint64_t first = (options.mesh_cells - options.slab_cells) * i / options.slabs;
      Part& part = parts_.emplace_back();
      part.slab = {first / estimator::kTileCells * estimator::kTileCells, options.slab_cells,
                   i * 7 % options.steps};
      for (Buffer& state : part.states) {
        state = Buffer::allocate(estimator_->state_bytes(part.slab, options.runs));
        std::ranges::fill(state.writable(), std::byte{0});
      }
      for (uint32_t run = 0; run < options.batch; ++run) {
        part.values.push_back(
            Buffer::allocate(options.slab_cells * estimator::value_bytes(precision_)));
      }
    }
  }

  nlohmann::ordered_json run() {
    double fold = 0, replay = 0, code_bytes = 0;
    for (uint32_t runs; done_ < options_.runs; done_ += runs) {
      runs = std::min(options_.batch, options_.runs - done_);
      for (Part& part : parts_) generate(part, runs);
      fold += cpu_seconds([&] {
        for (Part& part : parts_) fold_part(part, runs);
      });
      replay += cpu_seconds([&] {
        for (Part& part : parts_) {
          estimator_->replay(part.slab, done_, state(part, 0, done_), {{{runs, part.codes}}},
                             state(part, 2, done_ + runs));
        }
      });
      for (Part& part : parts_) {
        QUORRA_CHECK(checksum(state(part, 1, done_ + runs)) ==
                     checksum(state(part, 2, done_ + runs)));
        std::swap(part.states[0], part.states[1]);
        code_bytes += part.codes.size();
      }
    }
    const double series = double(options_.slabs) * options_.slab_cells;
    const double values = series * options_.runs;
    return {{"fold_ns_per_value", 1e9 * fold / values},
            {"replay_ns_per_value", 1e9 * replay / values},
            {"code_bytes_per_value", code_bytes / values},
            {"map_ns_per_cell", 1e9 * cpu_seconds([&] { read_maps(); }) / series}};
  }

 private:
  struct Part {
    estimator::Slab slab;
    std::array<Buffer, 3> states;  // current, folded and replayed
    std::vector<Buffer> values;
    Bytes codes;
  };

  MutableBytes state(const Part& part, int which, uint32_t runs) const {
    return part.states[which].writable().first(estimator_->state_bytes(part.slab, runs));
  }

  void generate(Part& part, uint32_t runs) const {
    std::vector<uint64_t> ids(part.slab.cells);
    std::iota(ids.begin(), ids.end(), part.slab.first_cell);
    std::vector<double> sent(ids.size());
    for (uint32_t run = 0; run < runs; ++run) {
      ensemble_.generate(done_ + run, 0, part.slab.step, ids, sent.data());
      std::byte* out = part.values[run].data();
      options_.float64
          ? void(std::ranges::copy(sent, reinterpret_cast<double*>(out)))
          : void(std::ranges::transform(sent, reinterpret_cast<float*>(out), estimator::narrow));
    }
  }

  void fold_part(Part& part, uint32_t runs) const {
    std::vector<const std::byte*> values(runs);
    for (uint32_t run = 0; run < runs; ++run) values[run] = part.values[run].data();
    part.codes.clear();
    estimator_->fold(part.slab, done_, state(part, 0, done_), values, state(part, 1, done_ + runs),
                     part.codes);
  }

  void read_maps() const {
    estimator::MapQuestion question{.planes = {estimator::Plane::kEstimate},
                                    .end_cell = options_.mesh_cells};
    for (const double percentile : estimator::EstimatorSpec().percentiles) {
      question.statistics.push_back({estimator::Statistic::Kind::kPercentile, percentile});
    }
    Bytes maps;
    for (const Part& part : parts_) {
      maps.clear();
      estimator_->answer(part.slab, done_, state(part, 0, done_), question, maps);
    }
  }

  Options options_;
  estimator::Precision precision_;
  std::unique_ptr<const estimator::Estimator> estimator_;
  synthetic::Ensemble ensemble_;
  std::vector<Part> parts_;
  uint32_t done_ = 0;
};

}  // namespace
}  // namespace quorra

int main(int argc, char** argv) {
  quorra::Options options;
  CLI::App app("Times one thread of the estimator alone, over a whole study.");
  app.option_defaults()->always_capture_default();
  app.add_option("--family", options.family)->check(CLI::IsMember(quorra::synthetic::kFamilyNames));
  app.add_option("--target", options.target, "AVX3, AVX2, ...; by default the best");
  app.add_option("--kind", options.kind, "0 bracketed, 1 wide, 2 compact")->check(CLI::Range(2));
  app.add_flag("--float64", options.float64);
  app.add_option("--runs", options.runs);
  app.add_option("--batch", options.batch, "runs in each epoch");
  app.add_option("--slab-cells", options.slab_cells);
  app.add_option("--slabs", options.slabs);
  app.add_option("--mesh-cells", options.mesh_cells);
  CLI11_PARSE(app, argc, argv);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    if (options.target == hwy::TargetName(target)) hwy::SetSupportedTargetsForTest(target);
  }
  std::cout << quorra::Trial(options).run() << "\n";
}
