#include <fmt/core.h>

#include "api/service/routes.h"

namespace quorra::api {
namespace {

enum class LeaseAction : uint8_t { kRenew, kConfirm, kTake, kResume, kInherit };

// Only a read shows that this coordinator still leads, but a renewal is not worth one.
void with_lease_book(RouteContext& context, const CallPtr& call, bool must_lead, const Task& step) {
  if (!must_lead && call->health.serving && context.lease_book.is_kept_for(call->health.term))
    return step();
  context.read(call, [&context, step](const protocol::LedgerState& ledger) {
    if (const Term term = context.health().term; !context.lease_book.is_kept_for(term))
      context.lease_book.begin(term, ledger);
    step();
  });
}

void check_is_latest(LeaseBook& book, uint64_t term) {
  if (term <= LeaseBook::kMostTerm && book.renew(term)) return;
  throw http::Error(kSuperseded, "another host has taken over the launching.");
}

}  // namespace

void get_launcher(RouteContext& context, const CallPtr& call) {
  with_lease_book(context, call, false, [&book = context.lease_book, call] {
    call->reply(Json{{"term", book.term()}, {"silent_s", book.silence().count()}});
  });
}

void post_leases(RouteContext& context, const CallPtr& call) {
  using enum LeaseAction;
  const Json body = call->body({"action", "term"});
  const auto action = static_cast<LeaseAction>(parse_choice(
      body.value("action", ""), "action", {"renew", "confirm", "take", "resume", "inherit"}));
  const uint64_t term =
      parse_whole(body.value("term", Json()).dump(), "term", LeaseBook::kMostTerm);
  const bool renews = action == kRenew || action == kConfirm;
  LeaseBook& book = context.lease_book;
  if (renews) book.renew(term);  // its holder is alive, even if the ledger cannot be read now
  with_lease_book(context, call, action != kRenew, [=, &book] {
    if (renews) {
      check_is_latest(book, term);
    } else if (!book.take({term, action == kResume, action == kInherit})) {
      throw http::Error(kSuperseded, fmt::format("the launcher was heard from {} s ago.",
                                                 book.silence().count()));
    }
    call->reply(Json{{"term", book.term()}});
  });
}

void unless_superseded(RouteContext& context, const CallPtr& call, const std::string& owner,
                       const Task& step) {
  const std::optional<uint64_t> term = term_of_owner(owner);
  if (!term) return step();
  with_lease_book(context, call, false, [=, &context] {
    check_is_latest(context.lease_book, *term);
    step();
  });
}

}  // namespace quorra::api
