#pragma once

#include <map>
#include <set>

#include "platform/env/network.h"
#include "simulated/world.h"

namespace quorra::simulated {

class Node;
class Endpoint;

// The network between nodes. Links behave like TCP: in order, with a window, and stalled by a cut.
class Fabric {
 public:
  explicit Fabric(World& world) : world_(world) {}
  World& world() const { return world_; }

  Duration latency = 200us;
  double bytes_per_second = 1e9;  // of each link
  size_t window_bytes = 1 << 16;  // in flight on each link, beyond which the sender's queue grows
  FrameLimits frame_limits;
  double repeat_chance = 0;  // that a frame is delivered twice
  // What a new link costs its listener. Every caller waits in silence to be greeted, and costs that
  // even if it has hung up. Unless both ends can resume, a key exchange follows, for which clients
  // stand in a second line and are told so.
  Duration greeting_price{};
  Duration exchange_price{};
  // Optional. Sees each frame as it is handed to a link.
  std::function<void(const Node& from, const std::string& to, ByteView head, const Buffer& payload)>
      on_send;

  // Optional. May rewrite each frame's head, before that.
  std::function<void(Bytes& head)> tamper;

  // Holds up everything in this one direction, until heal().
  void cut(const std::string& from, const std::string& to) { cuts_.emplace(from, to); }
  void isolate(const std::string& address) { isolated_.insert(address); }
  void heal(const std::string& from, const std::string& to);
  void rejoin(const std::string& address);
  void heal();
  bool reaches(const std::string& from, const std::string& to) const;

  // Each of the node's links, with this probability, loses what is in flight and is closed.
  void reset_links(const Node& node, double probability = 1);
  // Likewise, but it swallows everything from now on, and neither end is told.
  void blacken_links(const Node& node, double probability = 1);
  Time last_blackened = Time::min();
  // Those to whom the node has dialled such a link, and not yet hung up.
  std::set<std::string> dialled_in_vain(const Node& node);

 private:
  friend Node;
  friend Endpoint;

  void plug_in(Node& node);
  void unplug(const Node& node);
  Node* find(const std::string& address) const;
  std::unique_ptr<Link> connect(Node& from, const std::string& address);
  std::vector<std::shared_ptr<Endpoint>> endpoints_of(const Node& node);
  void end_links_of(const Node& node);
  void retry_stalled();

  World& world_;
  std::map<std::string, Node*> nodes_;
  std::map<std::string, std::vector<std::weak_ptr<Endpoint>>> endpoints_;
  std::set<std::pair<std::string, std::string>> cuts_;
  std::set<std::string> isolated_;
  std::vector<Task> stalled_;
};

}  // namespace quorra::simulated
