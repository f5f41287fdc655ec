#include "rank/fields/binned_reads.h"

#include <map>

#include "platform/base/scratch.h"
#include "rank/fields/binned_files.h"
#include "rank/fields/strip_maps.h"
#include "rank/fields/watched_strips.h"

namespace quorra::rank {
namespace {

namespace binned = estimator::binned;
using binned::kChainSteps;

// The steps of one chain that a read asks for.
struct AskedChain {
  binned::StepSet steps;
  binned::ByStep<std::vector<size_t>> places;  // of each in the read's steps, which may repeat

  AskedChain only(binned::StepSet some) const {
    AskedChain fewer{some};
    for (uint32_t step = 0; step < kChainSteps; ++step) {
      if (some[step]) fewer.places[step] = places[step];
    }
    return fewer;
  }
};
using AskedChains = std::map<uint32_t, AskedChain>;  // by first layer

std::map<BundleIndex, AskedChains> chains_asked(const ShardArithmetic& arithmetic,
                                                const wire::Read& read) {
  std::map<BundleIndex, AskedChains> asked;
  for (size_t place = 0; place < read.steps.size(); ++place) {
    const auto [bundle, layer] = arithmetic.bundles().position_of(
        arithmetic.layout().slab_index(read.field, read.steps[place]));
    AskedChain& chain = asked[bundle][layer - layer % kChainSteps];
    chain.steps.set(layer % kChainSteps);
    chain.places[layer % kChainSteps].push_back(place);
  }
  return asked;
}

// Only a scan tells how many runs the read's scenario has, and the question is checked again then.
// Until then, a map is taken at its word, and any other question may have every scenario's runs.
uint32_t runs_presumed(const wire::Read& read, const Recipe& recipe) {
  if (const auto* map = std::get_if<estimator::MapQuestion>(&read.question))
    return map->regression.runs;
  if (!recipe.records.empty()) return recipe.records.back()->label().runs;
  return recipe.checkpoint ? recipe.checkpoint->label().runs : 0;
}

// What each kind of question, but for a map's, is answered with.
estimator::AccuracySummary blank_answer(const estimator::AccuracyQuestion&) { return {}; }
std::vector<estimator::KeptSeries> blank_answer(const estimator::KeptQuestion&) { return {}; }
std::vector<estimator::Confidence> blank_answer(const estimator::ConfidenceQuestion&) { return {}; }

Buffer with_slack(ByteView summary) {
  if (summary.empty()) return {};
  Buffer kept = Buffer::allocate(summary.size() + binned::kReadSlack).slice(0, summary.size());
  std::copy_n(summary.data(), summary.size(), kept.data());
  return kept;
}

// What one read needs of one bundle.
class BundleRead {
 public:
  using Use = std::function<void(uint32_t strip, const AskedChain&, const binned::History&)>;

  BundleRead(const ShardArithmetic& arithmetic, const binned::Summaries& summaries,
             const wire::Read& read, RecipeTables& files, WatchedStrips* watched,
             BundleIndex bundle, const AskedChains& chains)
      : arithmetic_(arithmetic),
        summaries_(summaries),
        read_(read),
        files_(files),
        watched_(watched),
        chains_(chains),
        subject_{read.shard, bundle, read.scenario} {
    for (const auto& [first, chain] : chains) {
      for (uint32_t step = 0; step < kChainSteps; ++step) {
        if (chain.steps[step]) subject_.layers.push_back(first + step);
      }
    }
  }

  // Calls `use` for each of the chains of each of these strips, or for a few of its steps at a
  // time. The strips ascend. So do the calls, unless strips are watched.
  void for_each_history(std::span<const uint32_t> strips, const Use& use) {
    // One step of many cells is what a viewer looks at, but an export reads each chain once. Sums
    // for sensitivity would cost a single map more than they are likely to save.
    const bool is_view =
        read_.steps.size() == 1 && !asks_for_few_cells(read_) && !summaries_.needs_run_ids();
    is_worth_keeping_ = watched_ && (is_view || watched_->is_repeated(subject_, strips));
    // A map stays watched when a checkpoint overtakes its strips.
    is_watched_ = watched_ && watched_->is_watched(subject_);
    std::map<size_t, Group> groups;  // by the number of records that are already counted
    for (const uint32_t strip : strips) {
      auto [counted, records] =
          watched_ ? watched_->find(subject_, strip, files_.recipe()) : WatchedStrips::Found();
      groups[records].strips.push_back(strip);
      groups[records].counted.push_back(std::move(counted));
    }
    for (auto& [records, group] : groups) scan(records, group, use);
  }

 private:
  using Counted = WatchedStrips::Counted;
  struct Group {
    std::vector<uint32_t> strips;
    std::vector<std::shared_ptr<const Counted>> counted;  // of each, or all null
  };

  void scan(size_t records_counted, Group& group, const Use& use) {
    BinnedScan::Start start{records_counted};
    if (records_counted > 0) start.runs_by_scenario = group.counted.front()->runs_by_scenario;
    BinnedScan scan(arithmetic_, read_.shard, subject_.bundle, files_, group.strips,
                    summaries_.needs_run_ids(), start);
    summaries_.check(read_.question, scan.runs_by_scenario()[read_.scenario]);
    const bool is_due = watched_ && scan.later_runs() >= watched_->runs_worth_counting();
    for (size_t index = 0; index < group.strips.size(); ++index) {
      const uint32_t strip = group.strips[index];
      const std::shared_ptr<const Counted> before = std::move(group.counted[index]);
      std::shared_ptr<Counted> after;
      if (is_due && (before || (is_worth_keeping_ && watched_->has_room(is_watched_)))) {
        const SegmentLabel& last = files_.recipe().records.back()->label();
        after = std::make_shared<Counted>(
            Counted{{last.epoch, last.proposal, last.runs}, scan.runs_by_scenario()});
      }
      try {
        scan.next();
        read_strip(scan, strip, before.get(), after.get(), use);
      } catch (const CorruptData&) {
        // It may have a checkpoint's impossible bytes, which the next read will find at their
        // source.
        if (before) watched_->forget(subject_, strip, *before);
        throw;
      }
      if (after) watched_->keep(subject_, strip, std::move(after), before.get(), is_watched_);
    }
  }

  // Begins with the summaries of `before`, and fills in those of `after`. Either may be null.
  void read_strip(BinnedScan& scan, uint32_t strip, const Counted* before, Counted* after,
                  const Use& use) const {
    size_t next_summary = 0;
    for (const auto& asked : chains_) {
      const AskedChain& chain = asked.second;
      for (binned::StepSet left = chain.steps; left.any();) {
        const binned::StepSet steps = scan.first_together(read_.scenario, asked.first, left);
        scan.with_history(read_.scenario, asked.first, steps, [&](binned::History history) {
          for (uint32_t step = 0; before && step < kChainSteps; ++step) {
            if (steps[step]) history.summaries[step] = before->summaries[next_summary++].view();
          }
          if (after) history = count(history, steps, *after);
          steps == chain.steps ? use(strip, chain, history)
                               : use(strip, chain.only(steps), history);
        });
        left ^= steps;
      }
    }
  }

  // Adds the summaries of all the history's runs to `counted`, and returns a history of only those.
  binned::History count(const binned::History& history, binned::StepSet steps,
                        Counted& counted) const {
    thread_local binned::ByStep<Bytes> summaries;
    summaries_.count(history, steps, summaries);
    binned::History whole{history.strip, history.counted + history.later};
    for (uint32_t step = 0; step < kChainSteps; ++step) {
      if (!steps[step]) continue;
      whole.summaries[step] = counted.summaries.emplace_back(with_slack(summaries[step])).view();
      counted.series += summaries[step].empty() ? 0 : history.strip.cells;
      clear_scratch(summaries[step], binned::kScratchOfSummary);
    }
    return whole;
  }

  const ShardArithmetic& arithmetic_;
  const binned::Summaries& summaries_;
  const wire::Read& read_;
  RecipeTables& files_;
  WatchedStrips* const watched_;  // may be null
  const AskedChains& chains_;
  WatchedStrips::Subject subject_;
  bool is_worth_keeping_ = false, is_watched_ = false;
};

class BinnedRead {
 public:
  BinnedRead(const ShardArithmetic& arithmetic, const binned::Summaries& summaries,
             const wire::Read& read, const ReadSources& sources)
      : arithmetic_(arithmetic),
        summaries_(summaries),
        read_(read),
        files_(sources.recipe),
        watched_(sources.watched.get()) {}

  FieldAnswer operator()(const estimator::MapQuestion& question) {
    StripMaps maps(arithmetic_.layout(), read_);
    const auto put = [&](uint32_t strip, const AskedChain& chain, const binned::History& history) {
      thread_local Bytes scratch;
      scratch.clear();
      summaries_.map(history, chain.steps, question, maps.cells_of(strip), scratch);
      const size_t bytes = maps.bytes_of(strip);
      QUORRA_CHECK(scratch.size() == chain.steps.count() * bytes);
      for (ByteView rest = scratch; const std::vector<size_t>& places : chain.places) {
        for (const size_t place : places) maps.put(strip, place, rest.first(bytes));
        if (!places.empty()) rest = rest.subspan(bytes);
      }
    };
    const std::vector<uint32_t> strips = maps.strips();
    for (const auto& [bundle, chains] : chains_asked(arithmetic_, read_)) {
      BundleRead(arithmetic_, summaries_, read_, files_, watched_, bundle, chains)
          .for_each_history(strips, put);
    }
    return maps.answer();
  }

  FieldAnswer operator()(const auto& question) {
    std::vector answers(read_.steps.size(), blank_answer(question));
    const auto add = [&](uint32_t, const AskedChain& chain, const binned::History& history) {
      for (uint32_t step = 0; step < kChainSteps; ++step) {
        if (!chain.steps[step] || !summaries_.concerns(read_.question, history.strip, step))
          continue;
        for (const size_t place : chain.places[step])
          summaries_.add(history, step, question, answers[place]);
      }
    };
    for (const auto& [bundle, chains] : chains_asked(arithmetic_, read_)) {
      BundleRead(arithmetic_, summaries_, read_, files_, nullptr, bundle, chains)
          .for_each_history(strips_concerned(bundle, chains), add);
    }
    Bytes bytes;
    std::vector<uint32_t> sizes;
    for (const auto& one : answers) {
      const size_t start = bytes.size();
      Encoder(bytes).put(one);
      if (bytes.size() > kLargestAnswer) throw UserError("the answer is too large; ask for less");
      sizes.push_back(static_cast<uint32_t>(bytes.size() - start));
    }
    return {Buffer::copy_of(bytes), std::move(sizes)};
  }

 private:
  // Those that add anything to the answer at any of these steps.
  std::vector<uint32_t> strips_concerned(BundleIndex bundle, const AskedChains& chains) const {
    const estimator::Slab slab =
        arithmetic_.layout().slab(read_.shard, arithmetic_.bundles().slabs(bundle).front());
    std::vector<uint32_t> strips;
    for (uint32_t strip = 0; strip < binned::strips_in(slab.cells); ++strip) {
      const auto is_concerned = [&](const AskedChains::value_type& chain) {
        const binned::Strip whole = strip_of(slab, strip, chain.first);
        for (uint32_t step = 0; step < kChainSteps; ++step) {
          if (chain.second.steps[step] && summaries_.concerns(read_.question, whole, step))
            return true;
        }
        return false;
      };
      if (std::ranges::any_of(chains, is_concerned)) strips.push_back(strip);
    }
    return strips;
  }

  const ShardArithmetic& arithmetic_;
  const binned::Summaries& summaries_;
  const wire::Read& read_;
  RecipeTables files_;
  WatchedStrips* const watched_;
};

}  // namespace

FieldAnswer answer_from_bins(const ShardArithmetic& arithmetic, const binned::Summaries& summaries,
                             const wire::Read& read, const ReadSources& sources) {
  if (!read.steps.empty()) summaries.check(read.question, runs_presumed(read, sources.recipe));
  return std::visit(BinnedRead(arithmetic, summaries, read, sources), read.question);
}

bool is_quick_from_bins(const ShardArithmetic& arithmetic, const wire::Read& read,
                        const ReadSources& sources) {
  if (read.steps.empty() || asks_for_few_cells(read)) return true;
  if (read.steps.size() > 1 || !sources.watched) return false;
  const auto [bundle, layer] = arithmetic.bundles().position_of(
      arithmetic.layout().slab_index(read.field, read.steps.front()));
  return sources.recipe.records.size() < sources.watched->runs_worth_counting() ||
         sources.watched->has_any({read.shard, bundle, read.scenario, {layer}});
}

}  // namespace quorra::rank
