/** How the client reaches a cluster: the choice of server, retries and failover. Not part of the API. */
package io.tidemark.client.http;
