#pragma once

#include <algorithm>
#include <map>

#include "cluster/etcd/member_manager.h"
#include "platform/etcd/etcd_store.h"
#include "platform/os/os_network.h"
#include "unit/platform/os/harness.h"

namespace quorra::cluster {

// Member managers in this process, each with a real etcd, and a client of them all.
class Managers : public testing::Test {
 protected:
  struct Node {
    std::optional<OsNetwork> network;
    std::optional<MemberManager> manager;
  };

  // Also restarts. Each name has a host of its own.
  void start(const std::string& name) {
    nodes.erase(name);
    const std::string host = "127.0.0." + std::to_string(name[0]);
    Node& node = nodes[name];
    node.network.emplace(loop, credentials, host + ":0");
    peers[name] = node.network->address();
    node.manager.emplace(
        loop, *node.network,
        ManagerOptions{name, scratch.path / name, host, credentials, [this] { return peers; }});
  }

  MemberManager& manager(const std::string& name) { return *nodes.at(name).manager; }

  [[nodiscard]] bool serve(const std::vector<std::string>& names) {
    return run_until(loop, [&] {
      return std::ranges::all_of(names, [&](const auto& name) { return manager(name).serving(); });
    });
  }

  std::vector<std::string> urls() const {
    std::vector<std::string> urls;
    for (const auto& [name, node] : nodes) urls.push_back(node.manager->client_url());
    return urls;
  }

  std::unique_ptr<MetaStore> client_of(const std::string& url) {
    return make_etcd_store(loop, {credentials, [url] { return std::vector{url}; }});
  }

  template <class Answer, class Request>
  std::optional<Answer> await(MetaStore& through,
                              void (MetaStore::*call)(Request,
                                                      std::function<void(std::optional<Answer>)>),
                              std::type_identity_t<Request> request) {
    std::optional<std::optional<Answer>> answer;
    (through.*call)(std::move(request), [&](auto given) { answer.emplace(std::move(given)); });
    EXPECT_TRUE(run_until(loop, [&] { return answer.has_value(); }));
    return answer.value();
  }

  // Asks until there is an answer.
  MetaStore::Result insist(const MetaStore::Transaction& transaction,
                           MetaStore* through = nullptr) {
    for (int tries = 0; tries < 30; ++tries) {
      if (auto result = await(through ? *through : *store, &MetaStore::transact, transaction)) {
        return *result;
      }
    }
    throw std::runtime_error("etcd never answered");
  }

  void put(const std::string& key, const std::string& value) { insist({.puts = {{key, value}}}); }
  std::map<std::string, std::string> everything(MetaStore* through = nullptr) {
    return insist({.read_prefixes = {""}}, through).values;
  }

  const Credentials credentials{"study", "secret"};
  ScratchDirectory scratch;
  OsLoop loop;
  EtcdPeers peers;
  std::map<std::string, Node> nodes;
  std::unique_ptr<MetaStore> store =
      make_etcd_store(loop, {credentials, [this] { return urls(); }});
};

using Values = std::map<std::string, std::string>;

}  // namespace quorra::cluster
