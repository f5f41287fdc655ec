#include "coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include "coordinator/leader.h"

namespace quorra::coordinator {
namespace {

// The least time between two resignations for the mark. It doubles, since every host may have the
// same trouble.
constexpr Duration kFirstWayPause = 10s, kLongestWayPause = 10min, kWayPauseForgotten = 1h;

class CoordinatorNode : public Coordinator {
 public:
  CoordinatorNode(Loop& loop, Network& network, MetaStore& store, HighWaterMark& high_water_mark,
                  CoordinatorConfig config)
      : loop_(loop),
        store_(store),
        witness_(loop, high_water_mark,
                 [this] {
                   if (leader_) leader_->request_step();
                 }),
        config_(std::move(config)),
        inbound_(network, {std::bind_front(&CoordinatorNode::hear, this),
                           [this](protocol::ChannelId channel_id) {
                             if (leader_) leader_->forget(channel_id);
                           }}),
        election_(loop, store, config_.card, [this] { follow_election_.request(); }) {
    election_.expect_coordinators(config_.coordinators);
  }

  void read(Reader reader) override { submit({}, std::move(reader)); }

  void submit(std::vector<protocol::Operation> operations, Reader reader) override {
    if (leader_) return leader_->submit(std::move(operations), std::move(reader));
    loop_.after({}, [reader = std::move(reader)] { reader(nullptr); });
  }

  void pin(Epoch epoch, Duration lifetime) override {
    if (leader_) leader_->pin(epoch, lifetime);
  }

  void note_unreadable(const std::vector<Address>& holders, Time since) override {
    if (leader_) leader_->note_unreadable(holders, since);
  }

  void note_unreachable(const std::string& leader_url) override {
    election_.hear_complaint_of_client(leader_url);
  }

  void note_launcher(const std::string& owner) override {
    if (leader_ && owner.starts_with(config_.local_launcher)) leader_->hear_local_launcher(owner);
  }

  std::optional<protocol::Head> published_head(uint64_t index) const override {
    return leader_ ? leader_->published_head(index) : std::nullopt;
  }

  void step_down() override {
    election_.resign(1h);
    note_what_is_published();
    witness_.raise_before_stopping();
  }

  Health health() const override {
    Health health{.leader = election_.leader(),
                  .coordinators = election_.coordinators(),
                  .expected_coordinators = config_.coordinators,
                  .published = witness_.published()};
    if (leader_) {
      leader_->describe(health);
      if (config_.amend_health) config_.amend_health(health);
    } else if (!election_.in_touch()) {
      health.waiting_for = "etcd to answer. Most of its members must be running, and reachable";
    } else if (!other_leader()) {
      health.leader.reset();
      health.waiting_for =
          witness_.problem().empty()
              ? "a coordinator to be elected"
              : "a coordinator that can keep the high-water mark: " + witness_.problem();
    }
    if (!election_.in_touch() && config_.missing_room) {
      if (std::string room = config_.missing_room(); !room.empty()) health.waiting_for = room;
    }
    return health;
  }

 private:
  bool other_leader() const {
    return election_.leader() && election_.leader()->address != config_.card.address;
  }

  void hear(protocol::ChannelId channel_id, wire::Message& message, const Buffer&) {
    const auto* question = std::get_if<wire::WhoLeads>(&message);
    if (leader_ && !question) return leader_->receive(channel_id, message);
    election_.hurry();
    if (question) election_.hear_complaint(*question, channel_id);
    if (question && question->vote) election_.hear_vote(*question->vote);
    const bool known = leader_ ? election_.leader().has_value() : other_leader();
    inbound_.send_if_idle(channel_id, wire::Redirect{known ? election_.leader()->address : ""});
  }

  void follow_election() {
    if (leadership_ == election_.leadership()) return;
    leadership_ = election_.leadership();
    note_what_is_published();
    // A leader's callers call again, and say everything afresh. A standby's have been redirected,
    // or are only asking who leads, and are about to find out.
    if (leader_) inbound_.dismiss_all();
    leader_.reset();
    if (!leadership_) return;
    spdlog::info("elected");
    if (config_.defined_at) witness_.note(config_.defined_at());
    // Without the mark a rollback would go unseen. Another coordinator may be able to read it.
    std::optional<Witness::Reading> witnessed = witness_.read();
    if (!witnessed) return election_.resign(1s);
    leader_.emplace(loop_, inbound_, store_, election_, config_, witness_, std::move(*witnessed),
                    rivals_, std::move(*preview_).take());
    preview_.emplace(store_, config_.layout.shards(), config_.ledger_log_bytes);
  }

  void read_ahead() {
    if (!leader_) preview_->catch_up(election_.published());
  }

  void note_what_is_published() {
    witness_.note(std::max(election_.published(), leader_ ? leader_->published_index() : 0));
  }

  void keep_high_water_mark() {
    note_what_is_published();
    witness_.every_second();
    election_.set_reluctant(!witness_.problem().empty());
    // Another host may have a disk of its own. If not, the leader must stay, to show the maps.
    if (!leader_ || witness_.problem().empty() || loop_.now() < may_make_way_at_ ||
        !election_.has_standby_elsewhere()) {
      return;
    }
    spdlog::warn("no longer leading: the high-water mark cannot be raised here");
    if (loop_.now() > may_make_way_at_ + kWayPauseForgotten) way_pause_ = {};
    way_pause_ = std::clamp(2 * way_pause_, kFirstWayPause, kLongestWayPause);
    may_make_way_at_ = loop_.now() + way_pause_;
    election_.resign(study::kAbstention);
  }

  Loop& loop_;
  MetaStore& store_;
  Witness witness_;
  Rivals rivals_;
  const CoordinatorConfig config_;
  protocol::InboundChannels inbound_;
  Election election_;
  std::optional<std::string> leadership_;
  std::optional<Leader> leader_;
  std::optional<LedgerPreview> preview_{std::in_place, store_, config_.layout.shards(),
                                        config_.ledger_log_bytes};
  Time may_make_way_at_;
  Duration way_pause_{};
  Deferred follow_election_{loop_, [this] { follow_election(); }};
  Ticker high_water_mark_ticker_{loop_, 1s, [this] { keep_high_water_mark(); }};
  Ticker preview_ticker_{loop_, 1s, [this] { read_ahead(); }};
};

}  // namespace

size_t count_heirs(const protocol::LedgerState& ledger, const Health& health,
                   const RankName& rank) {
  std::set<RankName> down;
  if (!ledger.members().at(rank).draining && ledger.loads().contains(rank)) {
    for (const RankHealth& each : health.ranks) {
      if (each.state == RankHealth::State::kDown) down.insert(each.card.name);
    }
  }
  return std::ranges::count_if(ledger.members(), [&](const auto& member) {
    return member.first != rank && !member.second.draining && !down.contains(member.first);
  });
}

std::unique_ptr<Coordinator> start_coordinator(Loop& loop, Network& network, MetaStore& store,
                                               HighWaterMark& high_water_mark,
                                               CoordinatorConfig config) {
  return std::make_unique<CoordinatorNode>(loop, network, store, high_water_mark,
                                           std::move(config));
}

}  // namespace quorra::coordinator
