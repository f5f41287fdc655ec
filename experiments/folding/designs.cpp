#include "designs.h"

#include <algorithm>
#include <ctime>
#include <numeric>

#include "classify.h"
#include "platform/base/errors.h"

namespace quorra::experiment {
namespace {

constexpr double kCheckpointLogRatio = 2.5;
constexpr uint32_t kWarmUpRuns = 32;
constexpr size_t kStaggers = 16;

double sum(const std::vector<double>& numbers) {
  return std::accumulate(numbers.begin(), numbers.end(), 0.0);
}

nlohmann::ordered_json milliseconds(std::vector<double> seconds) {
  if (seconds.empty()) return nullptr;
  std::ranges::sort(seconds);
  return {{"median", 1e3 * seconds[seconds.size() / 2]}, {"worst", 1e3 * seconds.back()}};
}

class Beside : public Design {
 public:
  explicit Beside(const Share& share) : Design(share) {
    for (const estimator::Slab& slab : share.slabs) next_.push_back(allocate_state(slab));
  }

 protected:
  double prepare(Part& part, uint32_t runs) override {
    return timed([&] { fold(part, runs, next(part)); });
  }
  double decide(Part& part, uint32_t) override {
    std::swap(part.state, next(part));
    return 0;
  }
  size_t extra_bytes() const override { return state_bytes(); }
  Buffer& next(const Part& part) { return next_[index_of(part)]; }

 private:
  std::vector<Buffer> next_;
};

// The checkpoints and logs stand for files, so they cost nothing to read and are not counted as
// memory. A checkpoint needs a copy of one shard, since the next epoch would change the state.
class InPlace : public Design {
 public:
  explicit InPlace(const Share& share) : Design(share) {
    for (const estimator::Slab& slab : share.slabs) files_.push_back({allocate_state(slab)});
  }

 private:
  struct Record {
    uint32_t runs;
    Bytes codes;
  };
  struct Files {
    Buffer checkpoint;
    uint32_t runs = 0;
    std::vector<Record> log;
    size_t log_bytes = 0;
  };

  double prepare(Part& part, uint32_t runs) override {
    return timed([&] { fold(part, runs, part.state); });
  }

  double abort(Part& part) override {
    const Files& files = files_[index_of(part)];
    return timed([&] {
      uint32_t runs = files.runs;
      std::copy_n(files.checkpoint.data(), at(part, part.state, runs).size(), part.state.data());
      for (const Record& record : files.log) {
        share_.estimator->replay(part.slab, runs, at(part, part.state, runs),
                                 {{{record.runs, record.codes}}},
                                 at(part, part.state, runs + record.runs));
        runs += record.runs;
      }
    });
  }

  double decide(Part& part, uint32_t runs) override {
    Files& files = files_[index_of(part)];
    files.log.push_back({runs, part.codes});
    files.log_bytes += part.codes.size();
    const ByteView state = at(part, part.state, done_ + runs);
    const double stagger = double(index_of(part) % kStaggers + 1) / kStaggers;
    const double ratio = files.runs == 0 ? 1 + kCheckpointLogRatio * stagger : kCheckpointLogRatio;
    if (double(files.log_bytes) < ratio * double(state.size())) return 0;
    files = {files.checkpoint, done_ + runs};
    return timed([&] { std::copy_n(state.data(), state.size(), files.checkpoint.data()); });
  }

  size_t extra_bytes() const override { return state_bytes() / kStaggers; }

  std::vector<Files> files_;
};

// This flatters the idea. Codes that were taken on arrival are stale once a marker has moved, and
// the estimator cannot apply those. So the commit is charged only for applying right codes, which
// an untimed fold makes from values that the design would not have kept.
class OnArrival : public Beside {
 public:
  explicit OnArrival(const Share& share) : Beside(share), staged_(share.slabs.size()) {}

 private:
  double receive(Part& part, size_t index, std::span<const float> values) override {
    if (done_ <= kWarmUpRuns) return 0;
    std::vector<Bytes>& staged = staged_[index_of(part)];
    staged.resize(std::max(staged.size(), index + 1));
    return timed([&] { classify(part.state.view(), values, staged[index]); });
  }

  double prepare(Part& part, uint32_t runs) override {
    if (done_ <= kWarmUpRuns) return Beside::prepare(part, runs);
    if (index_of(part) == 0) {
      for (Part& each : parts_) fold(each, runs, next(each));
    }
    return timed([&] {
      share_.estimator->replay(part.slab, done_, at(part, part.state, done_),
                               {{{runs, part.codes}}}, at(part, next(part), done_ + runs));
    });
  }

  double decide(Part& part, uint32_t runs) override {
    if (done_ > kWarmUpRuns) {
      series_ += part.slab.cells;
      moved_ += series_with_moved_markers(part.state.view(), next(part).view(), part.slab.cells);
    }
    return Beside::decide(part, runs);
  }

  size_t staged_bytes(const Part& part, size_t index) const override {
    return done_ <= kWarmUpRuns ? part.values[index].size() : staged_[index_of(part)][index].size();
  }

  void add_figures(nlohmann::ordered_json& figures) const override {
    figures["series_whose_markers_move_in_an_epoch"] = double(moved_) / double(series_);
  }

  std::vector<std::vector<Bytes>> staged_;
  size_t series_ = 0;
  size_t moved_ = 0;
};

}  // namespace

double timed(const std::function<void()>& work) {
  const auto now = [] {
    timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return double(time.tv_sec) + 1e-9 * double(time.tv_nsec);
  };
  const double start = now();
  work();
  return now() - start;
}

Design::Design(const Share& share) : share_(share) {
  for (const estimator::Slab& slab : share.slabs) parts_.push_back({slab, allocate_state(slab)});
}

Buffer Design::allocate_state(const estimator::Slab& slab) const {
  Buffer state = Buffer::allocate(share_.estimator->state_bytes(slab, share_.planned_runs));
  std::fill_n(state.data(), state.size(), std::byte{0});
  return state;
}

MutableBytes Design::at(const Part& part, const Buffer& state, uint32_t runs) const {
  return state.writable().first(share_.estimator->state_bytes(part.slab, runs));
}

size_t Design::state_bytes() const {
  size_t bytes = 0;
  for (const Part& part : parts_) bytes += part.state.size();
  return bytes;
}

size_t Design::staged_bytes(const Part& part, size_t index) const {
  return part.values[index].size();
}

void Design::fold(Part& part, uint32_t runs, const Buffer& after) const {
  std::vector<const std::byte*> values;
  for (uint32_t run = 0; run < runs; ++run) values.push_back(part.values[run].data());
  part.codes.clear();
  share_.estimator->fold(part.slab, done_, at(part, part.state, done_), values,
                         at(part, after, done_ + runs), part.codes);
}

void Design::arrive(size_t slab, size_t index, std::span<const float> values) {
  Part& part = parts_[slab];
  arrival_s_ += receive(part, index, values);
  part.values.resize(std::max(part.values.size(), index + 1));
  const ByteView bytes = std::as_bytes(values);
  part.values[index].assign(bytes.begin(), bytes.end());
  staged_bytes_ += double(staged_bytes(part, index));
}

void Design::commit(uint32_t runs, bool fail_first) {
  if (fail_first) {
    for (Part& part : parts_) prepare(part, runs);
    abort_s_.push_back(0);
    for (Part& part : parts_) abort_s_.back() += abort(part);
  }
  epoch_s_.push_back(0);
  for (Part& part : parts_) epoch_s_.back() += prepare(part, runs);
  for (Part& part : parts_) epoch_s_.back() += decide(part, runs);
  done_ += runs;
}

nlohmann::ordered_json Design::figures() const {
  double series = 0;
  uint64_t digest = 0;
  for (const Part& part : parts_) {
    series += part.slab.cells;
    digest = checksum(at(part, part.state, done_), digest);
  }
  const double values = series * done_;
  nlohmann::ordered_json figures{
      {"ns_per_value", 1e9 * (arrival_s_ + sum(epoch_s_)) / values},
      {"of_which_on_arrival", 1e9 * arrival_s_ / values},
      {"epoch_ms", milliseconds(epoch_s_)},
      {"abort_ms", milliseconds(abort_s_)},
      {"state_bytes_per_series", double(state_bytes() + extra_bytes()) / series},
      {"staged_bytes_per_value", staged_bytes_ / values},
      {"digest", digest}};
  add_figures(figures);
  return figures;
}

std::unique_ptr<Design> make_design(std::string_view name, const Share& share) {
  if (name == "beside") return std::make_unique<Beside>(share);
  if (name == "in-place") return std::make_unique<InPlace>(share);
  QUORRA_CHECK(name == "on-arrival");
  return std::make_unique<OnArrival>(share);
}

}  // namespace quorra::experiment
