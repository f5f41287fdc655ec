#include "api/service/gatherer.h"

#include <fmt/core.h>

#include <numeric>
#include <set>

#include "study/timeouts.h"

namespace quorra::api {
namespace {

using Status = wire::Answer::Status;

// Wide enough for any usual job at once: a rank holds on to the state that a Read names, whereas it
// must replay its log for one that arrives two epochs later. The answers' bytes are budgeted apart.
constexpr size_t kMostReads = 4096;
// Each Read has its own copy of the weights, both here and on its rank. But a rank's threads must
// not run out of them.
constexpr size_t kMostBytesOfReads = 8 << 20, kFewestReads = 8;
// Ranks that are drained one by one may hand a shard on many times during one pin.
constexpr size_t kMostFormerHolders = 64;

void take_all(const Gatherer::Job& job, size_t part, const wire::Answer& answer, ByteView payload) {
  if (answer.sizes.size() != job.parts[part].steps.size() ||
      std::accumulate(answer.sizes.begin(), answer.sizes.end(), size_t{0}) != payload.size()) {
    throw CorruptData("its sizes do not add up");
  }
  for (size_t step = 0; step < answer.sizes.size(); ++step) {
    job.take(part, step, payload.first(answer.sizes[step]));
    payload = payload.subspan(answer.sizes[step]);
  }
}

}  // namespace

Gatherer::Gatherer(Loop& loop, Network& network, Task refresh, OnUnreadable on_unreadable)
    : loop_(loop),
      network_(network),
      refresh_(std::move(refresh)),
      on_unreadable_(std::move(on_unreadable)) {}

void Gatherer::learn(std::shared_ptr<const Placement> placement) {
  if (placement_ && placement->term == placement_->term &&
      placement->version <= placement_->version)
    return;
  const auto before = std::exchange(placement_, std::move(placement));
  former_holders_.resize(placement_->holders.size());
  std::map<Address, Address> moved;  // ranks that have restarted at another address
  for (const auto& [name, address] : placement_->ranks) {
    if (before && before->ranks.contains(name) && before->ranks.at(name) != address)
      moved[before->ranks.at(name)] = address;
  }
  const std::set<Address> were_holding = std::exchange(holding_, {});
  for (ShardId shard = 0; shard < placement_->holders.size(); ++shard) {
    const std::vector<Address>& holders = placement_->holders[shard];
    holding_.insert(holders.begin(), holders.end());
    if (!before) continue;
    std::vector<Address>& former = former_holders_[shard];
    former.insert(former.begin(), before->holders[shard].begin(), before->holders[shard].end());
    for (Address& address : former) {
      if (const auto now = moved.find(address); now != moved.end()) address = now->second;
    }
    for (const Address& address : holders) std::erase(former, address);
    former.resize(std::min(former.size(), kMostFormerHolders));
  }
  // A rank whose disk hangs goes on sending heartbeats. The sign is that it loses its shards.
  for (const Address& address : were_holding) {
    if (!holding_.contains(address) && peers_.contains(address))
      lose(address, "it no longer holds any shard");
  }
  std::erase_if(lost_since_, [this](const auto& lost) { return !holding_.contains(lost.first); });
}

void Gatherer::start(Job job) {
  if (!ticker_) ticker_.emplace(loop_, 200ms, [this] { tick(); });
  const uint64_t id = next_id_++;
  const size_t parts = job.parts.size();
  Running& running = jobs_[id] = {std::move(job), parts, std::vector<Tries>(parts)};
  if (parts == 0) return end(id, std::nullopt);
  const size_t bytes = encode(running.job.parts.front()).size();
  running.most_sent = std::clamp(kMostBytesOfReads / bytes, kFewestReads, kMostReads);
  for (size_t part = 0; part < parts; ++part) begin_round(running, part);
  send_queued(id);
}

void Gatherer::begin_round(Running& running, size_t part) {
  Tries& tries = running.tries[part];
  if (tries.taken) return;
  std::vector<Address> order = placement_->holders[running.job.parts[part].shard];
  std::erase_if(order, [&](const Address& rank) { return tries.overdue.contains(rank); });
  if (order.empty()) return running.resting.push_back(part);
  std::ranges::stable_partition(
      order, [&](const Address& rank) { return !silent_.contains(rank) && !is_stalled(rank); });
  running.windows[order.front()].queued.push_back(part);
  tries.placement_version = placement_->version;
  tries.holders = order.size();
  tries.order = std::move(order);
  tries.count = tries.gone = 0;
}

void Gatherer::send_queued(uint64_t job) {
  if (!jobs_.contains(job)) return;
  Running& running = jobs_.at(job);
  for (auto& [address, window] : running.windows) {
    while (!window.queued.empty() && window.sent < running.most_sent) {
      const size_t part = window.queued.front();
      window.queued.pop_front();
      if (running.tries[part].taken) continue;
      ++window.sent;

      wire::Read read = running.job.parts[part];
      read.id = next_id_++;
      read.epoch = running.job.epoch;
      read.proposal = running.job.proposal;
      Peer& peer = peer_at(address);
      if (peer.sent.empty()) peer.busy_since = loop_.now();
      peer.sent[read.id] = {job, part, loop_.now()};
      peer.channel->send(read);
    }
  }
}

Gatherer::Peer& Gatherer::peer_at(const Address& address) {
  Peer& peer = peers_[address];
  if (peer.channel) return peer;
  const auto on_message = [this, address](wire::Message& message, Buffer payload) {
    silent_.erase(address);
    lost_since_.erase(address);
    if (const auto* answer = std::get_if<wire::Answer>(&message))
      receive(address, *answer, payload);
  };
  const auto on_closed = [this, address](const std::string& reason) { lose(address, reason); };
  peer.channel.emplace(network_.connect(address),
                       protocol::Channel::Handlers{on_message, on_closed});
  peer.channel->send(wire::Alive{});  // asks for heartbeats
  return peer;
}

void Gatherer::receive(const Address& address, const wire::Answer& answer, const Buffer& payload) {
  const auto entry = peers_.at(address).sent.extract(answer.id);
  if (entry.empty()) return;
  Peer& peer = peers_.at(address);
  peer.busy_since = loop_.now();
  if (peer.sent.empty() || answer.id < peer.sent.begin()->first)
    peer.oldest_answered_at = loop_.now();
  peer.newest_answered = std::max(peer.newest_answered, answer.id);
  peer.slowest = std::max(peer.slowest, loop_.now() - entry.mapped().at);
  take_answer(address, entry.mapped(), answer, payload);
  send_queued(entry.mapped().job);
}

void Gatherer::take_answer(const Address& address, Sent sent, const wire::Answer& answer,
                           const Buffer& payload) {
  if (!jobs_.contains(sent.job)) return;
  Running& running = jobs_.at(sent.job);
  Tries& tries = running.tries[sent.part];
  if (sent.overdue) {
    tries.overdue.erase(address);
    tries.placement_version = 0;  // the round may have left it out, so that proves nothing
  } else {
    --running.windows.at(address).sent;
  }
  if (tries.taken) return;

  if (answer.status == Status::kBadQuestion) return end(sent.job, http::Error(400, answer.reason));
  if (answer.status != Status::kOk) {
    if (sent.overdue) return;  // the round has already gone on
    // The damage may be a misreading, which is given time to pass.
    const bool stays_damaged = answer.status == Status::kUnreadable && tries.first_failure &&
                               loop_.now() - *tries.first_failure > study::kGatherTimeout - 1s;
    return retry(sent.job, sent.part, answer.status == Status::kGone || stays_damaged,
                 fmt::format("{}: {}", address, answer.reason));
  }
  try {
    take_all(running.job, sent.part, answer, payload.view());
  } catch (const CorruptData& error) {
    return end(sent.job, http::Error(503, fmt::format("the rank at {} gave a malformed answer: {}.",
                                                      address, error.what())));
  }
  tries.taken = true;
  if (--running.unanswered == 0) end(sent.job, std::nullopt);
}

void Gatherer::retry(uint64_t job, size_t part, bool gone, const std::string& reason) {
  if (!jobs_.contains(job)) return;
  Running& running = jobs_.at(job);
  const ShardId shard = running.job.parts[part].shard;
  Tries& tries = running.tries[part];
  if (tries.taken) return;
  if (!tries.first_failure || !tries.overdue.empty()) tries.first_failure = loop_.now();
  tries.gone += gone && tries.count < tries.holders;
  troubled_ = true;
  if (++tries.count == tries.holders && tries.gone > 0) {
    std::ranges::copy_if(former_holders_[shard], std::back_inserter(tries.order),
                         [&](const Address& rank) { return !tries.overdue.contains(rank); });
    // Placements are learnt only when somebody reads, so any rank may have held it in between.
    const std::set<Address> listed(tries.order.begin(), tries.order.end());
    for (const auto& [name, rank] : placement_->ranks) {
      if (!listed.contains(rank) && !tries.overdue.contains(rank) && !silent_.contains(rank))
        tries.order.push_back(rank);
    }
  }
  if (tries.count < tries.order.size()) {
    return running.windows[tries.order[tries.count]].queued.push_back(part);
  }

  failed_shards_.insert(shard);
  // A shard that has moved meanwhile may be back with a rank that this round has missed.
  if (tries.gone == tries.holders && tries.placement_version == placement_->version &&
      tries.overdue.empty()) {
    end(job, http::Error(410, fmt::format("epoch {} is no longer kept. Take a new snapshot.",
                                          running.job.epoch)));
  } else if (loop_.now() - *tries.first_failure > study::kGatherTimeout) {
    end(job, http::Error(503, fmt::format("no current copy of shard {} can be reached ({}). Ask "
                                          "again; `quorra status` shows the ranks.",
                                          shard, reason)));
  } else {
    running.resting.push_back(part);
  }
}

bool Gatherer::is_stalled(const Address& address) const {
  const auto peer = peers_.find(address);
  return peer != peers_.end() && !peer->second.sent.empty() &&
         loop_.now() - peer->second.busy_since > study::kGatherElsewhereAfter;
}

// A rank whose disk hangs may still answer other reads from memory. One that is only busy lets
// quick reads overtake too, but goes on answering its oldest.
void Gatherer::pass_over_stuck_reads(const Address& address) {
  Peer& peer = peers_.at(address);
  const bool all = is_stalled(address);
  for (auto& [id, sent] : peer.sent) {
    const bool overtaken =
        id < peer.newest_answered &&
        loop_.now() - std::max(sent.at, peer.oldest_answered_at) > study::kGatherElsewhereAfter;
    if (!all && !overtaken) continue;
    const bool was_overdue = std::exchange(sent.overdue, true);
    if (!jobs_.contains(sent.job)) continue;
    Running& running = jobs_.at(sent.job);
    if (!running.tries[sent.part].taken &&
        loop_.now() - sent.at > std::max(study::kGatherPatience, 2 * peer.slowest)) {
      end(sent.job,
          http::Error(503,
                      fmt::format("no copy of shard {} answers. The rank at {} is running, but its "
                                  "disk may hang. Ask again; `quorra status` shows the ranks.",
                                  running.job.parts[sent.part].shard, address)));
      continue;
    }
    if (was_overdue) continue;
    --running.windows.at(address).sent;
    running.tries[sent.part].overdue.insert(address);
    retry(sent.job, sent.part, false, fmt::format("{}: it does not answer", address));
  }
}

void Gatherer::lose(const Address& address, const std::string& reason) {
  const auto lost = peers_.extract(address);
  silent_.erase(address);
  if (holding_.contains(address)) lost_since_.try_emplace(address, loop_.now());
  const wire::Answer failure{.status = Status::kUnavailable, .reason = reason};
  std::vector<uint64_t> jobs;
  for (const auto& [job, running] : jobs_) jobs.push_back(job);
  for (const uint64_t job : jobs) {
    const auto window = jobs_.at(job).windows.find(address);
    if (window == jobs_.at(job).windows.end()) continue;
    for (const size_t part : std::exchange(window->second.queued, {})) {
      retry(job, part, false, fmt::format("{}: {}", address, reason));
    }
  }
  for (const auto& [id, sent] : lost.mapped().sent) take_answer(address, sent, failure, {});
  for (const uint64_t job : jobs) send_queued(job);
}

void Gatherer::end(uint64_t job, std::optional<http::Error> error) {
  loop_.after({}, [done = std::move(jobs_.at(job).job.done), error] { done(error); });
  jobs_.erase(job);
}

void Gatherer::report_unreadable_shards() {
  for (const ShardId shard : std::exchange(failed_shards_, {})) {
    const std::vector<Address>& holders = placement_->holders[shard];
    const auto is_lost = [this](const Address& rank) { return lost_since_.contains(rank); };
    if (!on_unreadable_ || !std::ranges::all_of(holders, is_lost)) continue;
    Time since;
    for (const Address& rank : holders) since = std::max(since, lost_since_.at(rank));
    on_unreadable_(holders, since);
  }
}

void Gatherer::tick() {
  const auto owes = [](const auto& peer) { return !peer.second.sent.empty(); };
  if (jobs_.empty() && !troubled_ && std::ranges::none_of(peers_, owes)) return ticker_.reset();
  std::vector<Address> silent;
  for (const auto& [address, peer] : peers_) {
    const Duration silence = loop_.now() - std::max(peer.busy_since, peer.channel->last_heard());
    const bool hung =
        !holding_.contains(address) && loop_.now() - peer.busy_since > study::kGatherHungAfter;
    if (!peer.sent.empty() && (silence > study::kRankSilence || hung)) silent.push_back(address);
  }
  for (const Address& address : silent) {
    lose(address, "it has gone silent");
    silent_.insert(address);
    peer_at(address);  // to hear when it is back
  }
  for (const auto& [address, peer] : peers_) pass_over_stuck_reads(address);

  for (auto& [job, running] : jobs_) {
    for (const size_t part : std::exchange(running.resting, {})) begin_round(running, part);
    send_queued(job);
  }
  report_unreadable_shards();
  if (std::exchange(troubled_, false)) refresh_();
}

}  // namespace quorra::api
