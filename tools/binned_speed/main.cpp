// Times one thread of a binned field's arithmetic alone, for one chain of one shard, and measures
// its bytes. It makes the calls that the solver's library and a rank would. With the default sizes,
// the log does not fit in a core's own caches. Times are from the later half of the runs.
#include <fmt/format.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <numeric>
#include <random>

#include "estimator/binned/parts.h"
#include "estimator/binned/summaries.h"
#include "synthetic/ensemble.h"

namespace quorra::estimator::binned {
namespace {

struct Options {
  std::string family = "normal", recording, target;
  ErrorInUnits error{0.01};
  bool float64 = false, renumber = false, diverge = false;
  uint32_t cells = 7 * kStripCells, runs = 4096, batch = 256, later = 128, step_gap = 1, inputs = 0;
};

// Its values, in the field's precision, for one run and step.
class Solver {
 public:
  explicit Solver(const Options& options) : options_(options), ids_(options.cells) {
    std::iota(ids_.begin(), ids_.end(), 0);
    if (options.renumber) std::ranges::shuffle(ids_, std::mt19937(1));
    ensemble_ = {
        .family = synthetic::Family(std::ranges::find(synthetic::kFamilyNames, options.family) -
                                    synthetic::kFamilyNames.begin()),
        .steps = 120,
        .cells = options.cells,
        .columns = synthetic::default_columns(options.cells)};
    if (options.recording.empty()) return;
    std::ifstream file(options.recording, std::ios::binary);
    file.exceptions(std::ios::failbit);
    file.read(reinterpret_cast<char*>(&shape_), sizeof shape_);
    recorded_.resize(size_t{shape_.runs} * shape_.steps * shape_.cells);
    file.read(reinterpret_cast<char*>(recorded_.data()), std::ssize(recorded_) * 4);
  }

  const std::byte* values(uint32_t run, uint32_t step) {
    wide_.resize(ids_.size());
    if (recorded_.empty()) {
      ensemble_.generate(run, 0, (48 + step * options_.step_gap) % 120, ids_, wide_.data());
    } else {
      blend(run, (shape_.steps / 2 + step * options_.step_gap) % shape_.steps);
    }
    if (options_.diverge && run % 100 == 7) {
      for (double& value : wide_) value *= 1e20;
    }
    narrow_.assign(wide_.begin(), wide_.end());
    return options_.float64 ? std::as_bytes(std::span(wide_)).data()
                            : std::as_bytes(std::span(narrow_)).data();
  }

 private:
  // Each run lies between two of the recording's.
  void blend(uint32_t run, uint32_t step) {
    std::mt19937 random(run);
    const size_t one = random() % shape_.runs;
    const size_t other = (one + 1 + random() % (shape_.runs - 1)) % shape_.runs;
    const double share = 0x1p-33 * static_cast<double>(random());
    for (size_t i = 0; i < ids_.size(); ++i) {
      const auto of = [&](size_t which) {
        return recorded_[(which * shape_.steps + step) * shape_.cells + ids_[i] % shape_.cells];
      };
      wide_[i] = std::lerp(of(one), of(other), share);
    }
  }

  const Options& options_;
  std::vector<uint64_t> ids_;
  synthetic::Ensemble ensemble_;
  struct {
    uint32_t runs, steps, cells;
  } shape_{};
  std::vector<float> recorded_, narrow_;
  std::vector<double> wide_;
};

// Another program on the same core adds up to 70% to a time, but comes and goes. So work is timed
// in small pieces, and each piece counts with its least time.
class Stopwatch {
 public:
  void time(size_t piece, auto work) {
    least_.resize(std::max(least_.size(), piece + 1), INFINITY);
    const double start = now();
    work();
    least_[piece] = std::min(least_[piece], now() - start);
  }
  double ns_for_each(double amount) const {
    return std::reduce(least_.begin(), least_.end()) / amount;
  }

 private:
  static double now() {
    timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e9 * static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec);
  }

  std::vector<double> least_;
};

class Trial {
 public:
  explicit Trial(const Options& options) : options_(options), solver_(options) {
    Spec spec{options.error, options.float64 ? Precision::kFloat64 : Precision::kFloat32};
    spec.options.planned_runs = options.runs;
    spec.options.moments = true;
    for (uint32_t input = 0; input < options.inputs; ++input)
      spec.options.inputs.emplace_back(
          [input](uint32_t run) { return run * (40503 + 998 * input); });
    codec_ = make_part_codec(spec);
    summaries_ = make_summaries(spec);
  }

  void run() {
    for (uint32_t run = 0; run < options_.runs; ++run) {
      if (run == options_.runs / 2)
        encoding_ = checking_ = counting_ = mapping_ = paging_ = averaging_ = one_cell_ = {};
      add(run);
      if (ids_.size() == options_.later) map_each_step();
      if (ids_.size() == options_.batch) count();
    }
    size_t summary_bytes = 0;
    for (const Held& held : strips_) {
      for (const Bytes& summary : held.summaries) summary_bytes += summary.size();
    }
    const double series = double{kChainSteps} * options_.cells;
    fmt::print(
        "bytes: part {:.3f} a value, summary {:.1f} a series | ns a value: encode {:.2f}, "
        "check {:.3f}, count {:.2f} | ns a cell: map {:.0f}, page {:.0f}, mean {:.0f} | us: one "
        "cell {:.0f}\n",
        part_bytes_ / series / options_.runs, summary_bytes / series, encoding_.ns_for_each(series),
        checking_.ns_for_each(series), counting_.ns_for_each(series * options_.batch),
        mapping_.ns_for_each(series), paging_.ns_for_each(series), averaging_.ns_for_each(series),
        one_cell_.ns_for_each(1e3));
  }

 private:
  struct Held {
    ByStep<Bytes> summaries;
    std::vector<History::WetRun> wet;
  };

  void add(uint32_t run) {
    ByStep<Bytes> values, parts;
    const size_t bytes = size_t{options_.cells} * (options_.float64 ? 8 : 4);
    for (uint32_t step = 0; step < kChainSteps; ++step) {
      const std::byte* const own = solver_.values(run, step);
      values[step].assign(own, own + bytes);
      parts[step].resize(bytes / 2), parts[step].clear();  // so that its pages exist
    }
    encoding_.time(0, [&] {
      const auto encoder = codec_->encoder(true);
      const CellSpan all{0, options_.cells};
      for (uint32_t step = 0; step < kChainSteps; ++step)
        encoder->encode({0, options_.cells, step}, {&all, 1}, values[step].data(), parts[step]);
    });
    checking_.time(0, [&] {
      for (uint32_t step = 0; step < kChainSteps; ++step)
        codec_->check({0, options_.cells, step}, parts[step]);
    });
    log(parts);
    ids_.push_back(run);
  }

  // As in a record, the steps of each strip lie together.
  void log(const ByStep<Bytes>& parts) {
    std::vector<ByStep<ByteView>> by_strip(strips_.size());
    size_t bytes = 0;
    for (uint32_t step = 0; step < kChainSteps; ++step) {
      bytes += parts[step].size();
      for_each_strip(parts[step],
                     [&](uint64_t strip, ByteView codes) { by_strip[strip][step] = codes; });
    }
    part_bytes_ += bytes;
    std::byte* record = log_.emplace_back(bytes + kReadSlack).data();
    for (size_t strip = 0; strip < strips_.size(); ++strip) {
      if (std::ranges::all_of(by_strip[strip], &ByteView::empty)) continue;
      for (ByteView& codes : by_strip[strip]) {
        record = std::ranges::copy(codes, record).out;
        codes = {record - codes.size(), record};
      }
      strips_[strip].wet.push_back({static_cast<uint32_t>(ids_.size()), by_strip[strip]});
    }
  }

  History history(uint32_t strip) const {
    const uint32_t first = strip * kStripCells;
    History own{.strip = {first, std::min(options_.cells - first, kStripCells)},
                .counted = counted_,
                .later = static_cast<uint32_t>(ids_.size()),
                .later_ids = ids_,
                .wet = strips_[strip].wet};
    std::ranges::copy(strips_[strip].summaries, own.summaries.begin());
    return own;
  }

  void count() {
    for (uint32_t strip = 0; strip < strips_.size(); ++strip) {
      // A rank checks a strip's bytes just before it counts them, which brings them into the cache.
      for (const History::WetRun& run : strips_[strip].wet) {
        for (const ByteView codes : run.codes) checksum(codes);
      }
      for (const Bytes& summary : strips_[strip].summaries) checksum(summary);
      counting_.time(strip, [&] {
        summaries_->count(history(strip), StepSet().set(), strips_[strip].summaries);
      });
    }
    for (Held& held : strips_) {
      held.wet.clear();
      for (Bytes& summary : held.summaries) summary.reserve(summary.size() + kReadSlack);
    }
    counted_ += options_.batch;
    ids_.clear(), log_.clear();
  }

  void map_each_step() {
    MapQuestion percentiles{.planes = {Plane::kEstimate, Plane::kLower, Plane::kUpper}};
    for (const double percentile : EstimatorSpec().percentiles)
      percentiles.statistics.push_back({Statistic::Kind::kPercentile, percentile});
    Bytes out;
    const auto each_step = [&](const MapQuestion& question, Stopwatch& stopwatch) {
      for (uint32_t strip = 0; strip < strips_.size(); ++strip) {
        const History own = history(strip);
        std::vector<uint16_t> cells;
        for (uint32_t cell = 0; cell < own.strip.cells; cell += question.stride)
          cells.push_back(cell);
        for (uint32_t step = 0; step < kChainSteps; ++step, out.clear()) {
          stopwatch.time(strip * kChainSteps + step,
                         [&] { summaries_->map(own, 1u << step, question, cells, out); });
        }
      }
    };
    each_step(percentiles, mapping_);
    MapQuestion page{{{Statistic::Kind::kPercentile, 95}}, {Plane::kEstimate}};
    page.stride = 8;
    each_step(page, paging_);
    each_step({{{Statistic::Kind::kMean}}, percentiles.planes}, averaging_);
    one_cell_.time(0, [&] {
      const History own = history(0);
      const uint16_t cell = own.strip.cells / 2;
      summaries_->map(own, StepSet().set(), percentiles, {&cell, 1}, out);
    });
  }

  const Options& options_;
  Solver solver_;
  std::unique_ptr<const PartCodec> codec_;
  std::unique_ptr<const Summaries> summaries_;
  std::vector<Held> strips_{strips_in(options_.cells)};
  std::vector<Bytes> log_;
  std::vector<uint32_t> ids_;
  uint32_t counted_ = 0;
  size_t part_bytes_ = 0;
  Stopwatch encoding_, checking_, counting_, mapping_, paging_, averaging_, one_cell_;
};

}  // namespace
}  // namespace quorra::estimator::binned

int main(int argc, char** argv) {
  quorra::estimator::binned::Options options;
  CLI::App app("Times a binned field's arithmetic, in CPU time, and measures its bytes.");
  app.option_defaults()->always_capture_default();
  app.add_option("--family", options.family)->check(CLI::IsMember(quorra::synthetic::kFamilyNames));
  app.add_option(
         "--recording", options.recording,
         "In place of a family: uint32 runs, steps and cells, then float32 values in that order")
      ->check(CLI::ExistingFile);
  app.add_option("--target", options.target, "An instruction set, such as AVX2 or SCALAR");
  app.add_option("--absolute-error", options.error.absolute);
  app.add_option("--relative-error", options.error.relative);
  app.add_flag("--float64", options.float64);
  app.add_flag("--renumber", options.renumber, "Shuffle the cells");
  app.add_flag("--diverge", options.diverge, "Multiply one run in 100 by 1e20");
  app.add_option("--cells", options.cells)->check(CLI::PositiveNumber);
  app.add_option("--runs", options.runs);
  app.add_option("--batch", options.batch, "The runs that are counted at once");
  app.add_option("--later", options.later, "The runs since the last count, when maps are made");
  app.add_option("--step-gap", options.step_gap, "Take only every so many steps");
  app.add_option("--inputs", options.inputs, "For sensitivity");
  CLI11_PARSE(app, argc, argv);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    if (options.target == hwy::TargetName(target)) hwy::SetSupportedTargetsForTest(target);
  }
  quorra::estimator::binned::Trial(options).run();
}
