#include "cluster/etcd/gossip.h"

#include <algorithm>

namespace quorra::cluster {
namespace {

constexpr Duration kRepeat = 1s;
constexpr Duration kSilence = 4s;
constexpr Duration kRedial = 200ms;
constexpr size_t kMostQueued = 64 << 10;

}  // namespace

ManagerGossip::ManagerGossip(Loop& loop, Network& network)
    : loop_(loop), others_(loop, network, kSilence) {
  network.listen(lifetime_.guard([this](std::unique_ptr<Link> link) {
    const auto place = audience_.insert(audience_.end(), std::move(link));
    (*place)->start({[](ByteView, Buffer) {}, [this, place](auto&) { audience_.erase(place); }});
    told_.clear();
  }));
}

std::vector<ManagerStatus> ManagerGossip::exchange(const EtcdPeers& peers,
                                                   const ManagerStatus& self) {
  tell(self);
  EtcdPeers others = peers;
  const bool listed = others.erase(self.name) > 0;
  std::vector<ManagerStatus> heard = others_.hear(others);
  if (listed)
    heard.insert(std::ranges::lower_bound(heard, self.name, {}, &ManagerStatus::name), self);
  return heard;
}

void ManagerGossip::tell(const ManagerStatus& self) {
  Bytes news = encode(self);
  if (news == told_ && loop_.now() < told_at_ + kRepeat) return;
  told_ = std::move(news);
  told_at_ = loop_.now();
  for (const auto& link : audience_) {
    if (link->queued_bytes() < kMostQueued) link->send(told_, {});
  }
}

std::vector<ManagerStatus> ManagerListener::hear(const EtcdPeers& peers) {
  std::erase_if(sources_, [&](const auto& source) { return !peers.contains(source.first); });
  std::vector<ManagerStatus> heard;
  for (const auto& [name, address] : peers) {
    Source& source = sources_[name];
    keep_dialed(source, address);
    if (source.link && source.status && source.status->name == name)
      heard.push_back(*source.status);
  }
  return heard;
}

void ManagerListener::keep_dialed(Source& source, const std::string& address) {
  if (address != source.address) source = {address};
  if (source.link && loop_.now() > source.link->last_heard() + silence_) source.link.reset();
  if (source.link || address.empty() || loop_.now() < source.dialed + kRedial) return;
  source = {address, network_.connect(address), loop_.now()};
  const auto on_frame = [&source](ByteView head, Buffer) {
    try {
      source.status = decode<ManagerStatus>(head);
    } catch (const CorruptData&) {
      source.link.reset();
    }
  };
  source.link->start({on_frame, [&source](auto&) { source.link.reset(); }});
}

}  // namespace quorra::cluster
