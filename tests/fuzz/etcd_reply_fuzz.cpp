// Whatever answers at etcd's address, its reply is either understood or refused.
#include "harness.h"
#include "platform/etcd/client_json.h"

namespace quorra {

void fuzz(ByteView input) {
  Decoder decoder(input);
  const auto kind = decoder.next<uint8_t>();
  const Json reply = parse_reply(std::string(text_of(decoder.rest())));
  if (kind % 4 == 0) transaction_result(reply, "p");
  if (kind % 4 == 1) lease_in(reply);
  if (kind % 4 == 2) was_renewed(reply);
  if (kind % 4 == 3) members_in(reply);
}

std::vector<Bytes> fuzz_seeds() {
  const std::string bodies[] = {
      R"({"header":{},"succeeded":true,"responses":[)"
      R"({"response_range":{"kvs":[{"key":"cGs=","value":"dg=="}]}}]})",
      R"({"ID":"7"})", R"({"result":{"TTL":"5"}})",
      R"({"members":[{"ID":"1","name":"a","peerURLs":["https://a:1"]}]})"};
  std::vector<Bytes> seeds;
  for (uint8_t kind = 0; const std::string& body : bodies) {
    seeds.push_back(joined({encode(kind++), bytes_of(body)}));
  }
  return seeds;
}

}  // namespace quorra
