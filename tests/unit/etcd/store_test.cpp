#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "etcd/child_process.h"
#include "etcd/gateway.h"
#include "unit/etcd/keepers.h"

namespace quorra {
namespace {

using namespace std::string_literals;

class EtcdStore : public Keepers {
 protected:
  void SetUp() override {
    start("a");
    ASSERT_TRUE(serve({"a"}));
  }

  // The value of one of the member's flags.
  std::string flag(const std::string& name) {
    std::ifstream words(fmt::format("/proc/{}/cmdline", keeper("a").member_pid()));
    for (std::string word; std::getline(words, word, '\0');) {
      if (word.starts_with(name + "=")) return word.substr(name.size() + 1);
    }
    return "";
  }

  bool answers(const std::string& url, const TlsClientContext& tls) {
    HttpConnection connection(loop, url, tls);
    std::optional<bool> answered;
    connection.post("/version", "", "", [&](auto response, auto) {
      answered = response && response->status == 405;  // It wants a GET.
    });
    EXPECT_TRUE(run_until(loop, [&] { return answered.has_value(); }));
    return answered.value();
  }
};

TEST_F(EtcdStore, TransactionsActOnlyIfEveryExpectationHolds) {
  const std::string odd = "\0\xff\xff"s;
  EXPECT_TRUE(insist({.expect = {{"k"}}, .puts = {{"k", ""}, {odd, odd}, {"p/1", "1"}}}).succeeded);
  const auto refused = insist({.expect = {{"k"}}, .puts = {{"k", "x"}}, .read_prefixes = {odd}});
  EXPECT_FALSE(refused.succeeded);
  EXPECT_EQ(refused.values, (Values{{odd, odd}}));
  EXPECT_FALSE(insist({.expect = {{"absent", ""}}}).succeeded);
  EXPECT_FALSE(insist({.expect = {{"k", ""}, {"p/1", "2"}}}).succeeded);
  const auto accepted = insist({.expect = {{"k", ""}, {"p/1", "1"}},
                                .erase_prefixes = {"p/", odd},
                                .puts = {{"p0", "ab"}},
                                .read_prefixes = {""}});
  EXPECT_TRUE(accepted.succeeded);
  EXPECT_EQ(accepted.values, (Values{{"k", ""}, {"p0", "ab"}}));
}

TEST_F(EtcdStore, ReadsFarMoreThanOneTransactionCanWrite) {
  Values written;
  for (char key = 'a'; key < 'g'; ++key) put({key}, written[{key}] = std::string(1'000'000, key));
  EXPECT_TRUE(everything() == written);
}

TEST_F(EtcdStore, ALeasedKeyGoesWhenRenewalsStop) {
  const auto lasting = await(*store, &MetaStore::grant_lease, 600s).value();
  const auto brief = await(*store, &MetaStore::grant_lease, 2s).value();
  insist({.puts = {{"lasting", "", lasting}, {"brief", "", brief}}});
  ASSERT_TRUE(run_until(loop, [&] { return !everything().contains("brief"); }));
  EXPECT_EQ(await(*store, &MetaStore::renew_lease, lasting), true);
  EXPECT_EQ(await(*store, &MetaStore::renew_lease, brief), false);
  EXPECT_FALSE(await(*store, &MetaStore::transact, {.puts = {{"brief", "", brief}}}));
  EXPECT_EQ(everything(), (Values{{"lasting", ""}}));
}

TEST_F(EtcdStore, NeitherPortAnswersWithoutTheSecret) {
  const Certificate member = issue_certificate(credentials, kEtcdPurpose, {});
  Certificate forged = issue_certificate({"study", "guess"}, kEtcdPurpose, {});
  forged.authority = member.authority;
  for (const std::string& url : {flag("--listen-client-urls"), flag("--listen-peer-urls")}) {
    EXPECT_TRUE(answers(url, TlsClientContext(member))) << url;
    EXPECT_FALSE(answers(url, TlsClientContext(forged))) << url;
    EXPECT_FALSE(answers(url, TlsClientContext(flag("--trusted-ca-file"), "", ""))) << url;
    EXPECT_FALSE(answers("http" + url.substr(5), TlsClientContext(member))) << url;
    EXPECT_FALSE(answers(url, TlsClientContext("", flag("--cert-file"), flag("--key-file"))));
  }
}

using ExternalStore = Keepers;

TEST_F(ExternalStore, LogsInAndKeepsStudiesApart) {
  Address client{"127.0.0.1"}, peer{"127.0.0.1"};
  const Descriptor reserved[] = {bind_socket(client), bind_socket(peer)};
  const std::string url = "http://" + client.text();
  const std::vector<std::string> command{find_program("etcd"),
                                         "--data-dir=" + (scratch.path / "data").string(),
                                         "--listen-client-urls=" + url,
                                         "--advertise-client-urls=" + url,
                                         "--listen-peer-urls=http://" + peer.text(),
                                         "--bcrypt-cost=4"};
  const ChildProcess etcd(command, {}, scratch.path / "log");
  const auto options = [&](std::string study, ExternalEtcd external) {
    return EtcdOptions{{study}, [&] { return std::vector{"nonsense"s, url}; }, external};
  };
  everything(make_etcd_store(loop, options("one", {})).get());
  Gateway admin(loop, options("", {}));
  const auto administer = [&](const std::string& method, Json body) {
    std::optional<bool> done;
    admin.call(
        {method, body}, [](auto&) { return 0; }, [&](auto reply) { done = reply.has_value(); });
    EXPECT_TRUE(run_until(loop, [&] { return done.has_value(); }) && *done) << method;
  };
  administer("auth/user/add", {{"name", "root"}, {"password", "pw"}});
  administer("auth/user/grant", {{"user", "root"}, {"role", "root"}});
  administer("auth/enable", Json::object());

  store = make_etcd_store(loop, options("one", {"root", "pw"}));
  put("k", "v");
  EXPECT_EQ(everything(), (Values{{"k", "v"}}));
  EXPECT_EQ(everything(make_etcd_store(loop, options("on", {"root", "pw"})).get()), Values{});
  EXPECT_FALSE(await(*make_etcd_store(loop, options("one", {"root", "no"})), &MetaStore::transact,
                     {.read_prefixes = {""}}));
}

}  // namespace
}  // namespace quorra
