# Build it in the unpacked release, with your application's jars in app/:
#   docker build -f deploy/Dockerfile -t weft-app .
FROM eclipse-temurin:25-jdk
COPY bin /opt/weft/bin
COPY conf /opt/weft/conf
COPY lib /opt/weft/lib
COPY apps /opt/weft/apps
# The class cache belongs to this JDK and this path, and the user below could not write it.
RUN /opt/weft/bin/weft prepare && chmod -R go+rX /opt/weft
COPY app /opt/app
ENV PATH=/opt/weft/bin:$PATH
USER 7400:7400
ENTRYPOINT ["weft"]
