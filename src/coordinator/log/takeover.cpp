#include "coordinator/log/takeover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/describe.h"

namespace quorra {
namespace {

// A restored study's terms begin above all of the timeline that it left, so that a rank which was
// not restored can never seem to have the newest ledger.
constexpr Term kTermsPerTimeline = Term{1} << 52;

}  // namespace

Takeover::Takeover(Reign& reign, Roster& roster, EtcdLedger& etcd, std::optional<uint64_t> witness)
    : reign_(reign), roster_(roster), etcd_(etcd), witness_(witness) {
  etcd_.load(reign_.ledger, [this] {
    stage_ = Stage::kCanvassing;
    outbid(
        std::max(reign_.ledger.head().term, reign_.config.earlier_timelines * kTermsPerTimeline));
    reign_.changed();
  });
}

// The low half is random, so that two leaders who cannot see each other never share a term.
void Takeover::outbid(Term seen) {
  reign_.term = (((seen >> 32) + 1) << 32) | (reign_.loop.random() & UINT32_MAX);
  fetching_from_ = 0;
  called_.clear();
  roster_.announce_term();
}

// Promises bar earlier leaders only if they all held at one moment. Otherwise a rank may have lost
// its disk, and been vouched by an earlier leader, before the next rank promised.
void Takeover::call_the_roll() {
  std::set<VisitorId> promised;
  for (const auto& [name, rank] : roster_.views()) {
    if (has_answered(rank)) promised.insert(rank.visitor);
  }
  if (std::ranges::includes(called_, promised)) return;
  called_ = std::move(promised);
  ++roll_call_;
  for (VisitorId rank : called_) reign_.visitors.send(rank, wire::Lead{reign_.term, roll_call_});
}

// A ledger that falls short of the witness lacks published entries, whatever its term.
bool Takeover::is_newer(const Head& a, const Head& b) const {
  const auto merit = [this](const Head& head) {
    return std::tuple(head.index >= witness_.value_or(0), head.term, head.index);
  };
  return merit(a) > merit(b);
}

bool Takeover::has_answered(const RankView& rank, Answers answers) const {
  const bool confirmed = called_.contains(rank.visitor) && rank.report.roll_call == roll_call_;
  return rank.visitor != 0 && roster_.promised(rank) && rank.report.problem.empty() &&
         (confirmed || answers == Answers::kAll);
}

void Takeover::step() {
  if (stage_ != Stage::kCanvassing) return;
  Term highest = 0;
  for (const auto& [name, rank] : roster_.views())
    highest = std::max(highest, rank.report.promised);
  if (highest > reign_.term) outbid(highest);
  if (!fetch_newest()) return;
  if (std::string missing = doubt(Answers::kAll); !missing.empty()) {
    waiting_for_ = std::move(missing);
    return;
  }
  if (!doubt(Answers::kConfirmed).empty()) return call_the_roll();
  stage_ = Stage::kRewriting;
  waiting_for_ = "etcd to take the ledger";
  etcd_.rewrite(reign_.ledger, [this] {
    spdlog::info("took over at epoch {}, with a ledger of {} entries", reign_.decided().epoch(),
                 reign_.ledger.head().index);
    stage_ = Stage::kComplete;
    reign_.changed();
  });
}

bool Takeover::fetch_newest() {
  const RankView* best = nullptr;
  for (const auto& [name, rank] : roster_.views()) {
    const Head& rival = best ? best->report.head : reign_.ledger.head();
    if (has_answered(rank) && is_newer(rank.report.head, rival)) best = &rank;
  }
  if (best && !reign_.visitors.present(fetching_from_)) {
    waiting_for_ = "the ledger from " + best->hello.card.name;
    fetching_from_ = best->visitor;
    reign_.visitors.send(best->visitor, wire::GetEntries{reign_.ledger.head()});
  }
  return best == nullptr;
}

void Takeover::receive(VisitorId visitor, const wire::Entries& entries) {
  if (stage_ != Stage::kCanvassing || visitor != fetching_from_) return;
  fetching_from_ = 0;
  Head head = entries.excerpt.after;
  for (const Entry& entry : entries.excerpt.entries) head = Ledger::next_head(head, entry);
  if (is_newer(head, reign_.ledger.head()) && !reign_.ledger.merge(entries.excerpt)) {
    throw CorruptData("a rank's ledger contradicts what was published");
  }
}

std::string Takeover::doubt(Answers answers) const {
  const Ledger& ledger = reign_.ledger;
  if (ledger.head().index == 0) return doubt_about_founding();
  for (const Electorate& electorate : ledger.electorates()) {
    if (std::string missing = doubt_about(electorate, answers); !missing.empty()) return missing;
  }
  if (ledger.head().index < witness_.value_or(0)) {
    return fmt::format(
        "the newest copies of shards 0-{}. The study had reached ledger entry {}, but every rank "
        "stops at or before {}, so their directories are old copies. Restore the present ones of "
        "{}",
        reign_.decided().shards() - 1, *witness_, ledger.head().index,
        describe_ranks(reign_.decided(), ledger.electorates().back().voters));
  }
  return {};
}

bool Takeover::needs_founder() const {
  if (witness_ || stage_ != Stage::kCanvassing || fetching_from_ != 0) return false;
  const auto answered = [this](const auto& view) { return has_answered(view.second); };
  return reign_.ledger.head().index == 0 &&
         std::ranges::count_if(roster_.views(), answered) >= reign_.config.layout.home_ranks;
}

std::string Takeover::doubt_about_founding() const {
  std::vector<std::string> places;
  for (const auto& [name, rank] : roster_.views()) {
    if (has_answered(rank)) places.push_back(rank.hello.card.host + ":" + rank.hello.card.dir);
  }
  const uint32_t wanted = reign_.config.layout.home_ranks;
  if (!witness_ && places.size() < wanted) {
    return fmt::format("a rank that has the study's data; or, if it is new, its first {} ranks",
                       wanted);
  }
  if (witness_ != 0) {
    return fmt::format(
        "a rank that has the study's data, for shards 0-{}. The study has begun, but etcd and "
        "these directories are empty: {}. Restore the ranks' directories, or start the ranks that "
        "have them",
        reign_.decided().shards() - 1, fmt::join(places, ", "));
  }
  if (places.size() >= wanted) return {};
  return fmt::format("the study's first {} ranks to join; {} have", wanted, places.size());
}

std::string Takeover::doubt_about(const Electorate& electorate, Answers answers) const {
  std::vector<RankName> silent_or_blank;
  size_t silent = 0, blank = 0, unvouched = 0;
  for (const RankName& name : electorate.voters) {
    const auto found = roster_.views().find(name);
    if (found == roster_.views().end() || !has_answered(found->second, answers)) {
      ++silent;
    } else if (found->second.report.head.index == 0) {
      ++blank;
    } else {
      unvouched += !found->second.report.vouched;
      continue;
    }
    silent_or_blank.push_back(name);
  }
  const uint32_t replicas = reign_.config.replicas;
  const size_t heard = electorate.voters.size() - silent;
  if (electorate.is_decisive(replicas, heard, unvouched, blank)) return {};
  // Ranks are blank with good reason if the study's first entry never reached them.
  if (silent == 0 && reign_.published().index() == 0 && witness_.value_or(0) == 0) return {};
  std::vector<ShardId> shards;
  for (ShardId shard = 0; shard < reign_.decided().shards(); ++shard) {
    const auto holds = [&](const RankName& rank) { return reign_.decided().holds(rank, shard); };
    if (std::ranges::any_of(silent_or_blank, holds)) shards.push_back(shard);
  }
  return fmt::format(
      "{}{}. Too many ranks are missing or empty to be sure of what was "
      "acknowledged. Start them with their directories; {} at most may come back empty, or be "
      "started on another machine with `quorra server --replace RANK`",
      describe_ranks(reign_.decided(), silent_or_blank),
      shards.empty() ? "" : ", with shards " + describe_shards(shards), replicas - 1);
}

}  // namespace quorra
