#include "client/transport/sender.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "platform/base/readable.h"
#include "study/timeouts.h"

namespace quorra::client {
namespace {

constexpr Duration kCheckEvery = 500ms;
constexpr Duration kCloseEnough = 2s;  // of a predicted finish
constexpr Duration kAskWithin = 300ms;
// Credit may be withheld for long, but it may also be that the routes came from a ledger that was
// since replaced, and have a version so high that no rank corrects them.
constexpr Duration kDoubtRoutesAfter = 30s;

static_assert(kCheckEvery + study::kLongestSolverPause < study::kRankSilence,
              "The leader forgets a complaint about a rank unless it is repeated.");

uint64_t total(const std::vector<uint64_t>& bytes) {
  return std::accumulate(bytes.begin(), bytes.end(), uint64_t{0});
}

}  // namespace

Sender::Sender(Loop& loop, Network& network, Contacts& contacts, const study::Layout& layout,
               const wire::Routes& routes, Options options)
    : loop_(loop),
      network_(network),
      contacts_(contacts),
      options_(std::move(options)),
      layout_(layout),
      steps_(std::ranges::max(layout.fields, {}, &study::Field::steps).steps),
      longest_fields_(std::ranges::count(layout.fields, steps_, &study::Field::steps)),
      retention_(layout, options_.block),
      forecast_(loop.now(), steps_, options_.keep_bytes ? 0 : options_.concurrency),
      due_(forecast_.due(loop.now(), false)),
      announced_codes_(total(retention_.most_code_bytes())),
      flushed_(options_.block.end - options_.block.first),
      queued_(flushed_),
      kept_codes_(flushed_.size()),
      routes_version_(routes.version),
      dropper_(loop, [this] { drop_surplus(); }),
      watchdog_(loop, kCheckEvery, [this] { check_streams(); }) {
  QUORRA_CHECK(!options_.spill || !options_.keep_bytes);
  if (std::optional<Spiller::Options> spill = options_.spill) {
    if (!spill->file) spill->on_failed = std::bind_front(&Sender::do_without_disk, this);
    spiller_.emplace(loop, retention_, *spill);
  }
  route(routes);
}

void Sender::add(std::vector<SlabValues> slabs) {
  for (SlabValues& slab : slabs) {
    if (!admits_kept_codes(slab)) continue;
    their_slabs_ += layout_.fields[layout_.field_of(slab.slab)].steps == steps_;
    retention_.add(std::move(slab));
  }
  forecast_.advance(their_slabs_ / longest_fields_, loop_.now());
  follow_forecast();
  const Duration remaining = forecast_.remaining(loop_.now());
  const Duration error = std::chrono::abs(loop_.now() + remaining - announced_finish_);
  const bool has_shrunk = has_shrunk_enough();
  for (auto& [primary, stream] : streams_) {
    if (has_shrunk || error > kCloseEnough + remaining / 4) stream.repeat_opening();
    stream.pump();
  }
  if (spiller_) spiller_->pump();
}

// No rank could log such a run. Without this slab it is never whole, so it cannot be acknowledged.
bool Sender::admits_kept_codes(const SlabValues& slab) {
  const study::Field& field = layout_.fields[layout_.field_of(slab.slab)];
  for (size_t part = 0; field.error && field.keep_values && part < kept_codes_.size(); ++part) {
    kept_codes_[part] += slab.starts.at(part + 1) - slab.starts[part];
    if (kept_codes_[part] <= options_.most_kept_code_bytes) continue;
    const std::string reason = fmt::format(
        "it has over {} of kept values in shard {}, which is more than one run can store there. "
        "Begin a new study, whose shards are cut to fit any run",
        readable_bytes(double(options_.most_kept_code_bytes)), options_.block.first + part);
    abandon({.token = options_.token, .reason = reason, .bad_input = true});
    return false;
  }
  return true;
}

// Only the leader can promise a run room on every rank, and it does so at admission.
void Sender::do_without_disk(const std::string& why) {
  if (retention_.end() == layout_.slabs() || !options_.may_begin_again_unbuffered())
    return options_.spill.value().on_failed(why);
  give_up("its codes have outgrown runs.client_memory, and " + why +
              ". It will be run again, and then send its values as it goes",
          false);
}

// The ranks can give others the room that it turns out not to need. A run says so about ten times.
bool Sender::has_shrunk_enough() {
  const uint64_t fall = announced_codes_ - total(retention_.most_code_bytes());
  const uint64_t enough = std::max(announced_codes_ / 4, layout_.run_bytes(options_.block) / 32);
  if (fall == 0 || (fall < enough && retention_.end() < layout_.slabs())) return false;
  announced_codes_ -= fall;
  return true;
}

void Sender::follow_forecast() {
  const bool was_due = due_;
  due_ = forecast_.due(loop_.now(), was_due);
  if (due_ != was_due) open_streams();
}

void Sender::follow(const Directions& directions) {
  if (directions.routes.version >= routes_version_) route(directions.routes);
  hand_off(directions.hand_off);
}

void Sender::route(const wire::Routes& routes) {
  if (routes.version < routes_version_) streams_.clear();  // to reopen them with the lower version
  routes_version_ = routes.version;
  routed_shards_ = 0;
  primaries_.clear();
  for (const wire::Route& route : routes.routes) {
    const ShardId first = std::max(route.shards.first, options_.block.first);
    const ShardId end = std::min(route.shards.end, options_.block.end);
    if (first >= end || route.primary.empty()) continue;
    primaries_.insert(route.primary);
    routed_shards_ += end - first;
  }
  open_streams();
}

void Sender::open_streams() {
  if (scout_ && (!due_ || primaries_.contains(scout_->rank()))) scout_.reset();
  if (!due_) return streams_.clear();
  doubt_routes_at_ = loop_.now() + jittered(loop_, kDoubtRoutesAfter);
  std::erase_if(streams_, [&](const auto& stream) { return !primaries_.contains(stream.first); });
  for (const Address& primary : primaries_) {
    streams_.try_emplace(primary, loop_, network_, primary, retention_,
                         options_.keep_bytes.has_value(), primary_handlers());
  }
}

// A keeper that fails needs no remedy here: the leader sees that its copy is missing.
void Sender::hand_off(const wire::HandOff& order) {
  std::set<decltype(handoffs_)::key_type> wanted;
  for (wire::Keeper keeper : order.keepers) {
    std::erase_if(keeper.shards, [this](ShardId shard) { return !options_.block.contains(shard); });
    if (!keeper.shards.empty()) wanted.emplace(keeper.address, keeper.shards);
  }
  std::erase_if(handoffs_, [&](const auto& stream) { return !wanted.contains(stream.first); });
  for (const auto& [keeper, shards] : wanted) {
    const wire::OpenStream opening{.token = options_.token,
                                   .shards = options_.block,
                                   .handoffs = shards,
                                   .most_code_bytes = retention_.most_code_bytes()};
    handoffs_.try_emplace(
        {keeper, shards}, loop_, network_, keeper, retention_, false,
        RankStream::Handlers{.make_opening = [opening] { return opening; },
                             .on_queued = std::bind_front(&Sender::note_queued, this),
                             .on_lost = std::bind_front(&Sender::give_up, this)});
  }
}

bool Sender::lacks_a_link() const {
  const auto is_down = [](const auto& stream) { return !stream.second.healthy(); };
  return std::ranges::any_of(streams_, is_down) || std::ranges::any_of(handoffs_, is_down);
}

RankStream::Handlers Sender::primary_handlers() {
  RankStream::Handlers handlers;
  handlers.make_opening = [this] {
    const Duration remaining = forecast_.remaining(loop_.now());
    announced_finish_ = loop_.now() + remaining;
    return wire::OpenStream{.token = options_.token,
                            .shards = options_.block,
                            .routes_version = routes_version_,
                            .finishes_in_ms = whole_milliseconds(remaining),
                            .most_code_bytes = retention_.most_code_bytes()};
  };
  handlers.on_routes = [this](const wire::Routes& routes) {
    if (routes.version > routes_version_) route(routes);
  };
  handlers.on_flushed = [this](ShardId shard, uint32_t sequence) { note_flushed(shard, sequence); };
  handlers.on_queued = std::bind_front(&Sender::note_queued, this);
  handlers.on_lost = std::bind_front(&Sender::give_up, this);
  handlers.on_closed = [this] { ask_for_routes(); };
  return handlers;
}

void Sender::check_streams() {
  follow_forecast();
  if (!due_) return;
  bool healthy = routed_shards_ == flushed_.size();
  size_t granted = 0;
  for (auto& [primary, stream] : streams_) {
    stream.check_pulse();
    healthy &= stream.healthy();
    granted += stream.granted_shards();
  }
  for (auto& [keeper, stream] : handoffs_) stream.check_pulse();
  const auto answers = [](const auto& stream) { return stream.second.answers(); };
  if (streams_.empty() || std::ranges::any_of(streams_, answers)) {
    scout_.reset();
    scout_after_ = Time::max();
  } else {
    scout_after_ = std::min(scout_after_, loop_.now() + study::kRankRedialAfter);
  }
  if (granted >= flushed_.size()) doubt_routes_at_ = loop_.now() + kDoubtRoutesAfter;
  troubled_for_ = healthy ? Duration{} : troubled_for_ + kCheckEvery;
  if (!healthy || loop_.now() > doubt_routes_at_) ask_for_routes();
}

void Sender::ask_for_routes() {
  if (gave_up_ || std::exchange(asking_, true)) return;
  const Duration pause = study::pause_in_trouble(troubled_for_, study::kLongestSolverPause);
  loop_.after(jittered(loop_, std::max(kAskWithin, pause)), lifetime_.guard([this] {
    wire::GetRoutes request{.token = options_.token};
    for (const auto& [primary, stream] : streams_) {
      if (!stream.healthy()) request.unreachable.push_back(primary);
      if (stream.answers()) request.reached.push_back(primary);
    }
    if (scout_ && scout_->answers()) request.reached.push_back(scout_->rank());
    routes_request_.emplace(loop_, network_, contacts_, std::move(request),
                            [this](const wire::Routes& routes) {
                              asking_ = false;
                              route(routes);
                              send_scout(routes);
                              routes_request_.reset();
                            });
  }));
}

// The leader moves shards off several hosts only for a sender that is known to reach some other.
void Sender::send_scout(const wire::Routes& routes) {
  if (loop_.now() < scout_after_ || (scout_ && scout_->healthy())) return;
  std::set<Address> others;
  for (const wire::Route& route : routes.routes) {
    if (!route.primary.empty() && !primaries_.contains(route.primary)) others.insert(route.primary);
  }
  if (others.empty()) return scout_.reset();
  const auto next = others.upper_bound(scout_ ? scout_->rank() : Address());
  const wire::OpenStream opening{options_.token, options_.block, routes_version_};
  scout_.emplace(loop_, network_, next == others.end() ? *others.begin() : *next, retention_,
                 options_.keep_bytes.has_value(),
                 RankStream::Handlers{.make_opening = [opening] { return opening; }});
}

void Sender::note_flushed(ShardId shard, uint32_t sequence) {
  flushed_[shard - options_.block.first] = sequence;
  if (options_.keep_bytes) dropper_.request();
}

bool Sender::note_queued(ShardId shard, uint32_t sequence) {
  uint32_t& furthest = queued_[shard - options_.block.first];
  return std::exchange(furthest, std::max(furthest, sequence)) >= sequence;
}

void Sender::drop_surplus() {
  const uint32_t flushed = std::ranges::min(flushed_);
  while (retention_.bytes() > *options_.keep_bytes && retention_.first() < flushed) {
    const size_t freed = retention_.drop_oldest();
    if (options_.on_dropped) options_.on_dropped(freed);
  }
}

void Sender::give_up(const std::string& reason, bool doubtful) {
  abandon({.token = options_.token, .reason = reason, .counts = false, .doubtful = doubtful});
}

void Sender::abandon(const wire::Abandon& abandon) {
  if (std::exchange(gave_up_, true)) return;
  abandon_request_.emplace(loop_, network_, contacts_, abandon,
                           [this](const wire::Outcome&) { abandon_request_.reset(); });
}

}  // namespace quorra::client
