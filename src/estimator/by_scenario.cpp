#include "estimator/by_scenario.h"

#include <cstring>
#include <utility>

namespace quorra::estimator {
namespace {

// One scenario's part of a fold.
class SomeRuns final : public RunSource {
 public:
  explicit SomeRuns(const RunSource& all) : all_(all) {}
  // In ascending order.
  void add(size_t run) {
    runs_.push_back(run);
    folded_ += run < all_.folded();
  }

  size_t folded() const override { return folded_; }
  size_t size() const override { return runs_.size(); }
  uint64_t id(size_t run) const override { return all_.id(runs_[run]); }
  uint32_t run_id(size_t run) const override { return all_.run_id(runs_[run]); }
  bool is_slotted() const override { return all_.is_slotted(); }
  const std::byte* values(size_t run, Bytes& scratch) const override {
    return all_.values(runs_[run], scratch);
  }

 private:
  const RunSource& all_;
  std::vector<size_t> runs_;
  size_t folded_ = 0;
};

// In a record and in a checkpoint, each scenario that has runs has one of these, in ascending
// order.
struct Part {
  uint32_t scenario = 0;
  uint32_t runs = 0;
  uint32_t bytes = 0;  // that follow
  QUORRA_FIELDS(scenario, runs, bytes)
  size_t offset = 0;  // of those
};

void put_part(uint32_t scenario, uint32_t runs, Bytes& out, auto append) {
  Encoder(out).put(Part{scenario, runs});
  const size_t start = out.size();
  append();
  const auto bytes = static_cast<uint32_t>(out.size() - start);
  QUORRA_CHECK(bytes == out.size() - start);
  std::memcpy(&out[start - sizeof bytes], &bytes, sizeof bytes);
}

class ByScenario final : public Estimator {
 public:
  ByScenario(Scenarios scenarios, std::unique_ptr<const Estimator> each)
      : scenarios_(std::move(scenarios)), each_(std::move(each)) {}

  uint32_t max_runs() const override {
    const uint64_t most = each_->max_runs();
    if (scenarios_.assigned.empty())
      return std::min<uint64_t>(most * scenarios_.count(), UINT32_MAX);
    const std::vector<uint32_t> draws = scenarios_.draw_of_each(scenarios_.assigned.size());
    return std::ranges::find(draws, most) - draws.begin();
  }
  uint32_t next_round(uint32_t step, uint32_t runs) const override {
    return each_->next_round(step, runs);
  }
  size_t state_bytes(const Slab& slab, uint32_t runs) const override {
    size_t bytes = 0;
    for (const uint32_t own : scenarios_.shares(runs))
      bytes += each_->state_bytes(slab, std::max(own, std::min(runs, 1u)));
    return bytes;
  }

  SlabState fold(const Slab& slab, SlabState state, const RunSource& runs, Foresight& foresight,
                 Bytes& codes) const override {
    std::vector<SlabState> states = states_in(state);
    std::vector<SomeRuns> own(states.size(), SomeRuns(runs));
    for (size_t run = 0; run < runs.size(); ++run) own[scenarios_.of(runs.run_id(run))].add(run);
    foresight.scenarios.resize(states.size());
    for (uint32_t i = 0; i < states.size(); ++i) {
      if (own[i].folded() == 0) continue;
      put_part(i, own[i].folded(), codes, [&] {
        states[i] = each_->fold(slab, std::move(states[i]), own[i], foresight.scenarios[i], codes);
      });
    }
    return SlabState::of_scenarios(std::move(states));
  }

  bool should_settle(const Slab& slab, const SlabState& state) const override {
    return std::ranges::any_of(
        state.scenarios(), [&](const SlabState& one) { return each_->should_settle(slab, one); });
  }
  SlabState settle(const Slab& slab, const SlabState& state) const override {
    std::vector<SlabState> states = states_in(state);
    for (SlabState& one : states) {
      if (each_->should_settle(slab, one)) one = each_->settle(slab, one);
    }
    return SlabState::of_scenarios(std::move(states));
  }

  SlabState replay(const Slab& slab, SlabState state,
                   std::span<const CodedBatch> batches) const override {
    std::vector<SlabState> states = states_in(state);
    std::vector<std::vector<CodedBatch>> own(states.size());
    std::vector<std::vector<size_t>> sources(states.size());  // of those, among `batches`
    for (size_t index = 0; index < batches.size(); ++index) try {
        const auto& [runs, codes] = batches[index];
        for (const Part& part : parts_in(codes.view(), runs)) {
          own[part.scenario].push_back({part.runs, codes.slice(part.offset, part.bytes)});
          sources[part.scenario].push_back(index);
        }
      } catch (const CorruptData& error) {
        throw CorruptBatch(index, error.what());
      }
    for (size_t i = 0; i < states.size(); ++i) try {
        states[i] = each_->replay(slab, std::move(states[i]), own[i]);
      } catch (CorruptBatch& error) {
        error.index = sources[i][error.index];
        throw;
      }
    return SlabState::of_scenarios(std::move(states));
  }

  void save(const Slab& slab, const SlabState& state, Bytes& out) const override {
    for (uint32_t i = 0; i < scenarios_.count(); ++i) {
      const SlabState& one = state.scenario(i);
      if (one.runs() > 0) put_part(i, one.runs(), out, [&] { each_->save(slab, one, out); });
    }
  }
  SlabState load(const Slab& slab, uint32_t runs, ByteView saved) const override {
    std::vector<SlabState> states(scenarios_.count());
    for (const Part& part : parts_in(saved, runs))
      states[part.scenario] = each_->load(slab, part.runs, saved.subspan(part.offset, part.bytes));
    return SlabState::of_scenarios(std::move(states));
  }

  std::vector<size_t> answer(const Slab& slab, const SlabState& state,
                             std::span<const Question> questions, Bytes& out) const override {
    QUORRA_CHECK(state.scenarios().size() == 1);
    return each_->answer(slab, state, questions, out);
  }

 private:
  std::vector<SlabState> states_in(const SlabState& state) const {
    std::vector<SlabState> states(scenarios_.count());
    for (uint32_t i = 0; i < states.size(); ++i) states[i] = state.scenario(i);
    return states;
  }

  // Throws CorruptData unless they have so many runs in all.
  std::vector<Part> parts_in(ByteView bytes, uint32_t runs) const {
    std::vector<Part> parts;
    for (size_t offset = 0; offset < bytes.size();) {
      Decoder decoder(bytes.subspan(offset));
      auto part = decoder.next<Part>();
      part.offset = bytes.size() - decoder.rest().size();
      offset = part.offset + part.bytes;
      if (part.scenario >= scenarios_.count() || offset > bytes.size() || part.runs == 0 ||
          part.runs > runs || (!parts.empty() && part.scenario <= parts.back().scenario))
        throw CorruptData("a scenario's part is malformed");
      runs -= part.runs;
      parts.push_back(part);
    }
    if (runs > 0) throw CorruptData("the scenarios lack some runs");
    return parts;
  }

  Scenarios scenarios_;
  std::unique_ptr<const Estimator> each_;
};

}  // namespace

std::unique_ptr<const Estimator> by_scenario(const Scenarios& scenarios,
                                             std::unique_ptr<const Estimator> each) {
  if (scenarios.count() == 1) return each;
  return std::make_unique<ByScenario>(scenarios, std::move(each));
}

}  // namespace quorra::estimator
