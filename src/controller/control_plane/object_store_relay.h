#pragma once

#include "controller/peer_link.h"
#include "controller/peer_messages.h"

namespace vdarray {

// The catalog's object store. A leader that cannot use the bucket sends the requests through its follower, because
// giving up the catalog would start a view and close the leader's client connections.
class ObjectStoreRelay final : public ObjectStore {
public:
    ObjectStoreRelay(const Runtime& runtime, PeerLink& peer)
        : store_(runtime.object_store), peer_(peer), requests_(runtime.executor) {}

    void set_relaying(bool is_relaying) { is_relaying_ = is_relaying; }
    // Makes the other controller's request.
    Task<Result<RelayObjectRequest::Reply>> serve(RelayObjectRequest request);

    Future<Status> put_object(std::string key, Buffer data) override;
    // Only whole objects are relayed.
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override;
    Future<Status> delete_object(std::string key) override;
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override;

private:
    Task<Status> relay_change(RelayObjectRequest request);
    Task<Result<Buffer>> relay_get(RelayObjectRequest request);
    Task<Result<ObjectListing>> relay_listing(RelayObjectRequest request);

    ObjectStore& store_;
    PeerLink& peer_;
    bool is_relaying_ = false;
    TaskScope requests_;
};

}  // namespace vdarray
