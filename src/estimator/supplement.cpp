#include "estimator/supplement.h"

#include <algorithm>
#include <utility>

namespace quorra::estimator {
namespace {

void put_sized(ByteView bytes, Bytes& out) {
  QUORRA_CHECK(bytes.size() <= UINT32_MAX);
  Encoder(out).put(static_cast<uint32_t>(bytes.size()));
  out.insert(out.end(), bytes.begin(), bytes.end());
}

// A copy, which a backlog can keep without keeping a whole record or checkpoint alive.
Buffer take_sized(ByteView& rest) {
  Decoder decoder(rest);
  const auto size = decoder.next<uint32_t>();
  rest = decoder.rest();
  if (size > rest.size()) throw CorruptData("a supplement's part is cut short");
  return Buffer::copy_of(std::exchange(rest, rest.subspan(size)).first(size));
}

// In a record and in a checkpoint, the supplement's part comes first, and then the percentiles'.
class Supplemented final : public Estimator {
 public:
  Supplemented(std::unique_ptr<const Estimator> percentiles,
               std::unique_ptr<const Supplement> supplement)
      : percentiles_(std::move(percentiles)), supplement_(std::move(supplement)) {}

  uint32_t max_runs() const override { return percentiles_->max_runs(); }
  uint32_t next_round(uint32_t step, uint32_t runs) const override {
    return percentiles_->next_round(step, runs);
  }
  size_t state_bytes(const Slab& slab, uint32_t runs) const override {
    return percentiles_->state_bytes(slab, runs) + supplement_->state_bytes(slab, runs);
  }

  SlabState fold(const Slab& slab, SlabState state, const RunSource& runs, Foresight& foresight,
                 Bytes& codes) const override {
    thread_local Bytes scratch;
    SlabState own = state.supplement();
    QUORRA_CHECK(own.runs() == state.runs());
    for (size_t run = 0; run < runs.folded(); ++run) {
      own = not_due(slab, own);
      Buffer coded = supplement_->code(slab, own, runs.run_id(run), runs.values(run, scratch));
      put_sized(coded.view(), codes);
      own = own.with(std::move(coded));
    }
    return percentiles_->fold(slab, std::move(state), runs, foresight, codes).with_supplement(own);
  }

  bool should_settle(const Slab& slab, const SlabState& state) const override {
    return supplement_->is_due(slab, state.supplement()) ||
           percentiles_->should_settle(slab, state);
  }

  SlabState settle(const Slab& slab, const SlabState& state) const override {
    const bool due = percentiles_->should_settle(slab, state);
    return (due ? percentiles_->settle(slab, state) : state)
        .with_supplement(not_due(slab, state.supplement()));
  }

  SlabState replay(const Slab& slab, SlabState state,
                   std::span<const CodedBatch> batches) const override {
    SlabState own = state.supplement();
    std::vector<CodedBatch> theirs;
    for (const auto& [runs, codes] : batches) {
      ByteView rest = codes.view();
      try {
        for (uint32_t run = 0; run < runs; ++run) own = with_next(slab, not_due(slab, own), rest);
      } catch (const CorruptData& error) {
        throw CorruptBatch(theirs.size(), error.what());
      }
      theirs.push_back({runs, codes.slice(codes.size() - rest.size(), rest.size())});
    }
    return percentiles_->replay(slab, std::move(state), theirs).with_supplement(not_due(slab, own));
  }

  // The supplement's settled run count, its keys, its counts, and each run of its backlog.
  void save(const Slab& slab, const SlabState& state, Bytes& out) const override {
    if (state.runs() == 0) return;
    const SlabState own = not_due(slab, state.supplement());
    Encoder(out).put(own.settled().runs);
    put_sized(own.settled().keys.view(), out);
    put_sized(own.settled().counts.view(), out);
    for (const ByteView coded : own.backlog()) put_sized(coded, out);
    percentiles_->save(slab, state, out);
  }

  SlabState load(const Slab& slab, uint32_t runs, ByteView saved) const override {
    if (runs == 0) return percentiles_->load(slab, runs, saved);
    Decoder decoder(saved);
    const auto settled_runs = decoder.next<uint32_t>();
    saved = decoder.rest();
    Settled settled{settled_runs, take_sized(saved), take_sized(saved)};
    supplement_->check(slab, settled);
    SlabState own(std::move(settled));
    while (own.runs() < runs && !supplement_->is_due(slab, own)) own = with_next(slab, own, saved);
    if (own.runs() != runs) throw CorruptData("a supplement does not fit its run count");
    return percentiles_->load(slab, runs, saved).with_supplement(own);
  }

  std::vector<size_t> answer(const Slab& slab, const SlabState& state,
                             std::span<const Question> questions, Bytes& out) const override {
    std::vector<Question> theirs;  // put off, since asking them together is cheaper
    std::vector<size_t> whose;     // the question of which each of those is a part
    std::vector<size_t> ends(questions.size());
    const auto ask_theirs = [&] {
      if (theirs.empty()) return;
      for (size_t i = 0; const size_t end : percentiles_->answer(slab, state, theirs, out))
        ends[whose[i++]] = end;
      theirs.clear(), whose.clear();
    };
    const auto gives = [this](const Statistic& one) { return supplement_->gives(one); };
    for (size_t index = 0; index < questions.size(); ++index) {
      const auto* map = std::get_if<MapQuestion>(&questions[index]);
      if (!map || std::ranges::none_of(map->statistics, gives)) {
        theirs.push_back(questions[index]), whose.push_back(index);
        continue;
      }
      // An answer is laid out by statistic, so those to a question's parts follow each other.
      for (auto first = map->statistics.begin(); first != map->statistics.end();) {
        const bool own = gives(*first);
        const auto end = std::find_if(first, map->statistics.end(),
                                      [&](const Statistic& one) { return gives(one) != own; });
        MapQuestion part = *map;
        part.statistics.assign(std::exchange(first, end), end);
        if (own) {
          ask_theirs();
          supplement_->answer(slab, state.supplement(), part, out);
          ends[index] = out.size();
        } else {
          theirs.emplace_back(std::move(part)), whose.push_back(index);
        }
      }
    }
    ask_theirs();
    return ends;
  }

 private:
  SlabState not_due(const Slab& slab, const SlabState& own) const {
    return supplement_->is_due(slab, own) ? SlabState(supplement_->settle(slab, own)) : own;
  }

  SlabState with_next(const Slab& slab, const SlabState& own, ByteView& rest) const {
    Buffer coded = take_sized(rest);
    supplement_->check(slab, coded.view());
    return own.with(std::move(coded));
  }

  std::unique_ptr<const Estimator> percentiles_;
  std::unique_ptr<const Supplement> supplement_;
};

}  // namespace

std::unique_ptr<const Estimator> supplemented(std::unique_ptr<const Estimator> percentiles,
                                              std::unique_ptr<const Supplement> supplement) {
  return std::make_unique<Supplemented>(std::move(percentiles), std::move(supplement));
}

}  // namespace quorra::estimator
