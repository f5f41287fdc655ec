#include "coordinator/log/standstill.h"

#include <algorithm>

namespace quorra::coordinator {

void Standstill::step() {
  const auto is_full = [](const auto& view) { return view.second.cannot_write_ledger(); };
  likely_ = false;
  if (context_.term == 0 || context_.serving() || std::ranges::none_of(sessions_.views(), is_full))
    return;
  for (const auto& [name, rank] : sessions_.views()) {
    const protocol::Head& published = rank.report.history.published;
    // Only its own quorum can make this leader serve.
    if (rank.report.caught_up && published.term < context_.term &&
        context_.ledger.extends(published)) {
      context_.ledger.publish_through(published.index);
    }
  }
  likely_ =
      !context_.published().loads().empty() && !takeover_.knows_of_more() && has_everything(false);
}

// The next entry to be published needs a quorum of these voters, who would still have it.
bool Standstill::has_everything(bool answers_only) const {
  const auto vouches = [&](const RankName& voter) {
    const RankView& rank = sessions_.at(voter);
    // A process at any other address may be one that the ledger has replaced.
    return rank.channel_id != 0 && sessions_.caught_up(rank) && rank.report.problem.empty() &&
           rank.hello.card.address == context_.appended().members().at(voter).card.address &&
           context_.ledger.extends(rank.report.persisted) &&
           (!answers_only || sessions_.has_answered(rank));
  };
  const auto may_have_more = [&](const RankName& voter) {
    return !vouches(voter) ||
           sessions_.at(voter).report.persisted.index > context_.published().index();
  };
  const protocol::VoterSet& voter_set = context_.ledger.voter_sets().front();
  return voter_set.meets_every_quorum(vouches) && !voter_set.is_quorum(may_have_more);
}

}  // namespace quorra::coordinator
