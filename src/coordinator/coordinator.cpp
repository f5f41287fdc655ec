#include "coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include "coordinator/leader.h"

namespace quorra::coordinator {
namespace {

class CoordinatorNode : public Coordinator {
 public:
  CoordinatorNode(Loop& loop, Network& network, MetaStore& store, HighWaterMark& high_water_mark,
                  CoordinatorConfig config)
      : loop_(loop),
        store_(store),
        high_water_mark_(high_water_mark),
        config_(std::move(config)),
        inbound_(network, {std::bind_front(&CoordinatorNode::hear, this),
                           [this](protocol::ChannelId channel_id) {
                             if (leader_) leader_->forget(channel_id);
                           }}),
        election_(loop, store, config_.card, [this] { follow_election_.request(); }) {}

  void read(Reader reader) override { submit({}, std::move(reader)); }

  void submit(std::vector<protocol::Operation> operations, Reader reader) override {
    if (leader_) return leader_->submit(std::move(operations), std::move(reader));
    loop_.after({}, [reader = std::move(reader)] { reader(nullptr); });
  }

  void pin(Epoch epoch, Duration lifetime) override {
    if (leader_) leader_->pin(epoch, lifetime);
  }

  std::optional<protocol::Head> published_head(uint64_t index) const override {
    return leader_ ? leader_->published_head(index) : std::nullopt;
  }

  void step_down() override { election_.resign(1h); }

  Health health() const override {
    Health health{.leader = election_.leader(),
                  .coordinators = election_.coordinators(),
                  .published = published_};
    if (leader_) {
      leader_->describe(health);
      if (config_.amend_health) config_.amend_health(health);
    } else if (!election_.in_touch()) {
      health.waiting_for = "etcd to answer. Most of its members must be running, and reachable";
    } else if (!other_leader()) {
      health.leader.reset();
      health.waiting_for = unread_mark_.empty()
                               ? "a coordinator to be elected"
                               : "a coordinator that can read the high-water mark: " + unread_mark_;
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
    if (question) election_.hear_complaint(question->unreachable, channel_id);
    if (question && question->vote) election_.hear_vote(*question->vote);
    const bool known = leader_ ? election_.leader().has_value() : other_leader();
    inbound_.send_if_idle(channel_id, wire::Redirect{known ? election_.leader()->address : ""});
  }

  void follow_election() {
    if (leadership_ == election_.leadership()) return;
    leadership_ = election_.leadership();
    leader_.reset();
    inbound_.dismiss_all();  // they call again, and say everything afresh
    if (!leadership_) return;
    spdlog::info("elected");
    std::optional<uint64_t> high_water_mark;
    try {
      high_water_mark = high_water_mark_.read();
      unread_mark_.clear();
    } catch (const UserError& error) {
      // Without the mark a rollback would go unseen. Another coordinator may be able to read it.
      unread_mark_ = error.what();
      spdlog::error("resigning: {}", unread_mark_);
      return election_.resign(1s);
    }
    founding_recorded_ = founding_recorded_ || high_water_mark > 0;
    if (published_ > 0) high_water_mark = std::max(high_water_mark.value_or(0), published_);
    leader_.emplace(loop_, inbound_, store_, election_, config_, high_water_mark,
                    std::move(*preview_).take(),
                    std::bind_front(&CoordinatorNode::may_publish, this));
    preview_.emplace(store_, config_.layout.shards());
  }

  void read_ahead() {
    if (!leader_) preview_->catch_up(election_.published());
  }

  bool may_publish(uint64_t index) {
    if (founding_recorded_) return true;
    published_ = std::max(published_, index);  // no later leader can undo it now
    raise_high_water_mark();
    return false;
  }

  void raise_high_water_mark() {
    published_ =
        std::max({published_, election_.published(), leader_ ? leader_->published_index() : 0});
    if (published_ == raised_to_ || std::exchange(raising_, true)) return;
    raised_to_ = published_;
    loop_.offload(
        Lane::kBackground, [this, index = published_] { high_water_mark_.raise(index); },
        [this] {
          raising_ = false;
          if (!std::exchange(founding_recorded_, true) && leader_) leader_->request_step();
        });
  }

  Loop& loop_;
  MetaStore& store_;
  HighWaterMark& high_water_mark_;
  const CoordinatorConfig config_;
  protocol::InboundChannels inbound_;
  Election election_;
  std::optional<std::string> leadership_;
  std::optional<Leader> leader_;
  std::optional<LedgerPreview> preview_{std::in_place, store_, config_.layout.shards()};
  uint64_t published_ = 0;
  uint64_t raised_to_ = 0;
  std::string unread_mark_;  // why it could not be read at the last election
  bool raising_ = false;
  bool founding_recorded_ = false;  // the high-water mark is above 0
  Deferred follow_election_{loop_, [this] { follow_election(); }};
  Ticker high_water_mark_ticker_{loop_, 1s, [this] { raise_high_water_mark(); }};
  Ticker preview_ticker_{loop_, 5s, [this] { read_ahead(); }};
};

}  // namespace

std::unique_ptr<Coordinator> start_coordinator(Loop& loop, Network& network, MetaStore& store,
                                               HighWaterMark& high_water_mark,
                                               CoordinatorConfig config) {
  return std::make_unique<CoordinatorNode>(loop, network, store, high_water_mark,
                                           std::move(config));
}

}  // namespace quorra::coordinator
